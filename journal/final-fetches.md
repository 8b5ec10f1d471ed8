# Final fetches, and marks among many busy nodes

Chosen: **a mark says up to where its node's fetches can no longer be taken back, and lies further in the past while slow commits would fill it.**
The code is `undoable.go` and `marks.go` in `internal/gateway/rollcall`.

## Final fetches
A commit asked the node of each of its session's fetches, however old. So an agent behind a balancer asked on every commit, and a long session needed [a canvass](canvass.md).
A forked session asked its parent's node for ever. On [twelve servers](where-the-time-goes.md#a-fleet-on-twelve-servers) those questions were 0.7 messages for each attempt, and some were to the node that stuttered.

A reset takes an answer back only within a second, or 25 for a download, and most agents think for longer.

| option | verdict |
|---|---|
| Ask no node whose fetch is over a second old. | A node that has stalled sees the reset later, and an answer can stay unacknowledged for longer. Both are rejected today. |
| A mark flags each session that has a watched answer. | An idle connection is watched until its next request. That is every thinking agent. |
| End the watch after a second. | [Proof by request](proof-by-request.md) takes a watch as the sign of another connection. |
| **The node counts the answers that it may yet take back, by the mark before them, and a mark has the position before the oldest.** | One position, and no flag. A download holds it back for 25 s, and commits then ask as before. |

An answer leaves the count when its connection ends or has another request, or once it is acknowledged and a poll after that second has shown no reset. It enters before the look at whether it is overdue, so one that a mark has missed is recorded again.
The test is of the whole session's last change, and not of each record, since records are merged and copied.

A commit with forgiven reads still asks. Its question may fail, and that rejects it today.

A session that had fetched at each of eight nodes now commits with no question and no canvass. An agent that thinks for under a second gains nothing, so none of the peak's workloads does.

## Slow commits filled the marks
A mark flags each commit that has been at its node for over 15 ms. On one machine those are rare. Between zones that is every commit: at 4,200 attempts a second a tally had 3.9 KB.
Among 100 nodes each may have 32 flags. More go into an archive, and a node has no mark until the leader has merged that, which may take half a second. Commits then ask, take longer, and make more flags.

We found that by reading, and reproduced it with 100 nodes in simulated time. Each has 800 commits a second, which are only entries in its table. Ten real commits come 0.4 to 1 s after their reads. Each cell is one run of a second.

| a commit takes, ms | of ten, those that needed a canvass | with the mark set back | the replies between nodes, which are mostly tallies, MB/s | with the mark set back |
|---|---|---|---|---|
| 10 | 0 | 0 | 0.9 | 0.6 |
| 30 | 0 | 0 | 15.8 | 1.1 |
| 60 | 10 | 0 | 8.5 | 0.6 |
| 100 | 10 | 0 | 6.2 | 0.6 |
| 200 | 10 | 0 | 0.9 | 2.6 |

| option | verdict |
|---|---|
| Allow more flags. | Every node is sent those of all, twenty times a second. |
| Set all marks back by 50 ms in a large cluster. | It only moves the cliff, and costs quick agents when there is no need. |
| **Double the distance, up to 240 ms, while the nodes would have over 512 flags for commits since then.** | A mark that is set back vouches for less, so no verdict can change. |

The price is that a session which has changed within that distance must ask. In the test of 24 nodes with commits of 100 ms, an agent that thinks for 150 ms had a canvass in one commit of three.

**Wrong turn.** In the first form a node that served nobody could not place a mark in the past, since it kept only the latest tally's position. Nine commits of ten still asked.

## The leader's tally of a canvass
It put all declared flags in a map and sorted them, for each canvass, on a goroutine that reads a peer's messages. A trace of a fleet's leader showed 0.05 to 0.08 cores there, in runs of up to 25 ms.
It now takes only the flags that some commit has asked about.
