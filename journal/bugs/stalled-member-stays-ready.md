# stalled-member-stays-ready

Status: fixed.

**Found by** the independent test of hosts and membership, by a model.

**How it showed.** A follower whose syncs were held answered 200 at `/readyz`, logged nothing and was "up", while a spare node stood idle. A planned stop of the other follower then stopped the cluster.

**Cause.** Readiness asked what had been applied in memory, and a node counted as live as long as it sent heartbeats. Neither needs a disk.

**Fix.** Each node syncs a one-byte file once a second, and watches its log's writes. Once that sync has taken 3 s, or a write to the log 15 s, it logs the stall, fails `/readyz` and `/routez`, and tells the leader how long it has lasted.
The leader adds that to the node's silence. All else follows from the rules for a silent node: others stop asking it, and after 20 s its seat and partitions move.
The wait is counted in the watch's own ticks, so a process that was paused does not blame its disk.

**An attempt that failed.** At first the log's write had 3 s too. `TestSlowDisksCauseNoElection` then failed in some runs: a write that begins a new file takes several syncs, so a disk with syncs of 2 s passed for stalled.

**Options that lost.** Raft's progress shows a stalled member, but not a node that only holds partitions. An empty write to the log would do as a probe, but it raises the disk's generation, by which peers tell an old disk.
Pebble's check covers only its own files, which an idle node writes once in ten seconds.

**Siblings.** A node that is no member stalled in the same way, and kept its partitions. The probe covers it. A tester also saw that SIGTERM did not end such a node, which waited to save its replicas. It now waits 5 s at most (`TestAStopDoesNotWaitForADiskThatHasStalled`). A disk on which only reads hang, or only some files, is noticed only once the node falls behind.

**Cost.** One small sync a second on every node, and one more field in each report. A disk whose syncs take over 3 s is treated as gone.

**Test.** `TestANodeWhoseDiskStallsIsReplaced` in `internal/node`, for a member and for another node. The report's script passes.
