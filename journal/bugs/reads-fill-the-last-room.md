# reads-fill-the-last-room

Status: fixed.

**Found by** the independent test of the system's limits, by a model.

**How it shows.** Each of three nodes had 180 MiB free, so commits were refused. Agents went on reading, 15,000 times a second, with a new session for each 100 reads. After 100 s the nodes exited for want of space, and again at each start: 3 runs of 3.

**Cause.** [The refusal](tombstones-fill-the-disk.md) covers only commits and hand-offs. Every read is still logged and stored, and sessions are pruned by `--session-budget` alone, whatever the disk has.

And every store took a write that found no room for a failed disk.

**Fix.** From version 10, agents' reads and resets get 503 once a disk that the cluster needs has under 128 MiB or a fortieth free. At any version a node keeps a reserve, puts off compactions and copies, and at last waits for room.
[Full disks](../full-disks.md) has the design, the siblings and the costs.

**Result.** The same script made 366,000 reads, which were then refused. The disks stayed at 125 MiB for the remaining 100 s, and no node exited.

**A slip.** The new call first shared its name in the metrics with the old one, so `/metrics` answered 500 while reads were refused. The script showed that, and `TestPurposesAreDistinct` would have.

**Tests.** In `internal/node`: `TestReadsTakeNoMoreRoomOnDisksThatAreAboutToFill`, `TestNodesRunAndStartOnDisksThatAnotherProgramHasFilled` and `TestALeaderWhoseDiskStaysFullWaitsAndHandsOver`.
The first was the marked test. It now has three nodes, and allows no growth at all. Three older tests that expect reads while commits are refused have 200 MiB free, where they had 1 MiB.

`TestAClusterThatIsOutOfRoomSaysSoAndWritesNothingForRefusals` failed by chance, also before this fix: 1 run in 30. It allowed 7 frames for a refusal, of which the barriers' submissions took 0.4 to 1.7, as the scheduler had it. It now allows 6 other frames, where there are about 5.5. The submissions have a limit of their own, 2.5, since a barrier that shares nothing takes two.

`TestAFullDisk` in `internal/verify/faulttest` waited for the node to exit, and started it again. It now fails if the node exits, and has it recover by itself.
