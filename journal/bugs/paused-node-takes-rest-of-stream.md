# paused-node-takes-rest-of-stream

Status: fixed. d6ae0848 has it too.

**Found by** the independent test of the fixes to parts and streams, by a model.

**How it showed.** A node was paused for 1.6 s. Python's `requests` streamed 908,890 bytes to it, timed out while sending, and retried there with the rest.
That got 200, and the shard had 687,706 bytes, in 8 of 8 tries. With raw sockets and a pause of 0.12 s it was 27 of 30.

**Cause.** Both connections wait in the listener's queue, and are then served side by side. The check for the rest of a stream looked for an earlier copy once, before the body was read.
By then the first copy may not have been noted. Any other wait before its body was read had the same effect.

**Fix.** It is part of [the rule for all nodes](rest-of-stream-passes.md), which also has the cost. Each upload has an entry of its own, made before the request counts as read.
A body is judged once it has come whole, and its node has read all that lay in its sockets.

The case above now cuts the shard short in none of 8 tries.

**What lost.** To look again after the body is not enough, since the two copies overwrote one entry. Nor is waiting for earlier arrivals, since a request counted as read before its stream was noted.

**Test.** `TestTheRestOfAStreamIsRefusedIfItOvertakesItsStart` in `internal/server/httpapi` failed before. It holds the first copy before its body is read.
