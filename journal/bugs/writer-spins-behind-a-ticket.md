# writer-spins-behind-a-ticket

Status: fixed.

**Found by** a model that was working on slow nodes, and shown by another in simulated time.

**How it showed.** A node with a delay of 40 ms held a ticket. A writer of that shard on the leader was sent back as fast as the nearest follower answered. With 20 µs to that, eight appends cost the nodes 3,948 messages.

**Cause.** A commit or a convoy that is sent back tries again at once. That is right if it has lost a race, but one that gives way finds nothing new.

**Fix.** After four tries in a row that find nothing moved, each has a pause, which grows by 0.2 ms to 4 ms. The same appends take 285 messages in a convoy, and 360 in place of 4,014 by themselves.

**Cost.** Such a writer learns up to 4 ms later that the ticket has ended. The longest append took 35 ms in place of 30.

**Test.** `TestAWriterPausesWhileASlowNodeHoldsATicket` in `internal/node`, which failed before.
