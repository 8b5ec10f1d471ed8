# leader-disk-stall

Status: fixed.

**Found by** the independent test of consensus and restarts, by a model.

**How it showed.** With the leader's file system frozen, the followers committed without it until its unwritten entries had filled their memory. Then every request on every node got 503, with no election, no log line, and a status of "Serving".

**Cause.** Raft runs with asynchronous writes, so heartbeats need no disk. Nothing looked at how long a write had been pending.

**Fix.** The leader hands over in two cases, and such a node does not stand for election until its disk keeps up.

| case | wait | why the others are known to be quicker |
|---|---|---|
| Its log is backlogged, so nothing is being ordered. | 250 ms | At most a few batches are uncommitted, so the backlog is of entries that they have stored. |
| A write has been pending for long. | 3 s | 16 entries have committed beyond its disk. |

Both rest on Raft's own figures and not on a time alone. So when all disks are slow, as on shared storage, the lead stays where it is.
See [stalled-member-stays-ready](stalled-member-stays-ready.md) for how the stall is measured and reported.

**Options that lost.** Handing over after any write of a few hundred milliseconds would pass the lead round and round among equally slow disks, and each election there takes two syncs. Exiting would not help: a process that waits in the kernel for its disk may not end.

**Siblings.** With two of three disks stalled nothing can commit. The leader now says so, with the reason `no_progress`.

**Cost.** One change of leader for each stall.

**Tests.** In `internal/node`: `TestALeaderWhoseDiskStallsHandsOver`, in which no commit may take over 0.7 s, `TestSlowDisksCauseNoElection` and `TestAClusterWhoseLogHasStoppedSaysSo`. The report's script passes.

**A flaw of the first fix.** The watch counted for how many ticks a probe had been running. If one ended between that count and the start of the next, two slow probes passed for one stalled one, and a merely slow leader handed over.
`TestSlowDisksCauseNoElection` failed 4 times in 200 for it. The count now starts anew with each probe.
