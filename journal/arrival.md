# When a commit arrives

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

## What is left
A gateway that is cut off cannot take a barrier either, so its commit arrives when the network heals. The check that
the client is still connected covers that case.
