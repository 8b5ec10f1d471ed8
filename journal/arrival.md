# When a commit arrives

The prompt barrier, the 503 for a doubt and the barrier for a pipeline have since been replaced: see [dating](dating.md).

## The problem
A commit must be judged by the reads that its session had when it arrived. The first design took no barrier for this:
the commit's first round through the sequencer gave the position, so most commits cost one round.

But that round comes after the session has been looked up, perhaps on another node, and after the bodies are staged.
Scripted tests on `0750dae`, with 1 ms a hop, showed what can happen meanwhile:

- On 6 nodes, two commits of one session to one shard, sent at the same instant, were both accepted.
- With staging held up, the commit was judged after the session's own write, a replacement, a retirement or a reset.
  All four were accepted where the reads at arrival were stale. A later read also rejected one needlessly.

No checker of clients' records can object, since a slow network would look the same. But an agent with parallel tool
calls loses an update, and the slower the disks, the more often.

## Options
Only the last was built, so the others have no figures.

| option | cost |
|---|---|
| A barrier first, then the commit | two rounds for every commit |
| A barrier beside every commit | no wait, but on a quiet cluster it gets a batch and a sync of its own, ahead of the commit |
| A barrier beside staging only | my first plan; it misses the 6-node case, where the delay was a remote lookup |
| **A barrier if the first round has not begun in 200 µs** (`1f19cf0`) | a timer for each commit, and one empty operation for each slow one |

The barrier is consulted only if the sequencer finds that the session was active, or if it came back before the lookup did.

The timer woke the network poller for every commit, so `ed9387f` dropped it: a commit now takes the barrier just before
it would wait for another node or a disk.

## From the first byte (rule 11)
All of that began when the gateway was handed a whole request. Three ways round it gave 200 for a stale plan at `3862369`: an upload that paused before
its last byte while the session fetched the new version, a PUT pipelined behind that fetch, and a download that ended after the commit had arrived.

| case | what was chosen | what lost, and why (reasoned, not built) |
|---|---|---|
| a slow upload | A barrier when a read of the socket would first wait. A request that arrives whole pays nothing. | A barrier for every commit at its first byte: a goroutine and an operation each. |
| an upload that lasts longer than replicas remember replaced reads (1 s) | After 250 ms the gateway takes the reads at the barrier, settles which of them permit a write, and holds them. | Remembering for the minute that an upload may take: 470 MB at the peak. Answering 503: the retry is a new arrival, so the stale plan would pass. |
| a fetch that is recorded before the commit arrives, and answered after | The gateway logs a `Late` event before the last byte, if the answer is over 64 KiB, has taken 50 ms, or has a request behind it. The fetch then replaces and permits only from that position. | Stamping every announcement: an event for each read. Asking the fetch's gateway: no answer if it is cut off. |
| pipelining | One barrier for a whole run of pipelined requests. Such a commit arrived somewhere between it and now, so every read of that span counts, and only those from before it permit a write. | One barrier alone is unsafe for a client that keeps its pipeline full: later reads would not count. A barrier for each byte offset does not work under TLS, which hides offsets. |

What remains is the 50 ms in which a prompt answer counts as given at its record. A commit that arrives in that moment, on another connection, may be judged as if the fetch had been answered.

## Parallel commits (rule 12)
With no other writer, 35 to 43 of 60 edits, sent six at a time, were rejected by their own session. The test now has none rejected.

The sequencer needed no change, since it only proves that a subject is unchanged since the gateway last looked. When a subject has moved, the gateway asks who moved it anyway.
If that is the asking session, after the commit's arrival, the replica walks back through the shard's history to the last version of which that is not so.

My first version forgot the reads that rule 5 leaves behind. After two parallel edits of one shard, the first edit's read was stale and rejected the session's next commit.
An accepted write now also replaces the session's earlier writes of that shard.

## A barrier that comes late
The independent check then found two stale accepts that my tests had not, both with the fetch on another node.

- **A cut-off node**, 4 times of 4. Its barrier reached the leader only after the heal, so the commit "arrived" after the fetch. The first design had stated that as a limit.
  A barrier that takes over 100 ms now stands only for the end of a span, which begins at the last position that the gateway knew. 
  My first fix judged the commit by every read of that span, as for pipelining. The simulation rejected that at once: a 409 then named reads that had stopped counting before the commit was sent.
  So the commit gets 503 if its session's reads changed within the span, and is judged as usual if they did not.
  That in turn refused an agent who read on one node and committed on another just as the leader was lost, and a fault test said so. The next leader now tells how long ago it got the last entry
  of the old term, which puts all of those before the arrival.
- **No fault at all**, in 47 of 3,222 tries on quiet machines: the client had its `100 Continue`, and a fetch on another node overtook the barrier, which was waiting for the node's next tick.
  The `100 Continue` now waits for the barrier.

Using the span always would be exact, but an agent that reads on one node and at once uploads to another would often be rejected, since the second has not heard of the read yet.
What remains is a fetch on another node that is sent within a tick or two of the upload's first byte. Its client cannot tell that from a slow network.
