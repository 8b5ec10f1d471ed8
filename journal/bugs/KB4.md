# KB4

Status: narrowed, still open.

**Found by** reading the docs' caveats.

**How it shows.** Old copies are put back on most of the disks, or on that of a single node, and every host has rebooted. The cluster serves from the copies. Commits that were acknowledged after they were taken are gone, and nothing says so.

**Why no fix is possible.** Take two histories.

1. All hosts lose power at noon, and come back.
2. All disks are snapshotted at noon. The cluster goes on and acknowledges commits. The hosts then go down, the snapshots are put back, and the hosts come back.

Every node finds the same bytes, no note, and the same replies from its peers. The first must serve without an operator, and the second must not. Only something outside the hosts can tell them apart.

**Options that we weighed, and did not build.**
- Waiting for an operator after every reboot of all hosts closes it. But every single node would then need a vouch after each reboot, and an operator who is always asked will automate the answer.
- Recording a file's inode and time of birth would notice `cp -a`, but not a volume's snapshot or a machine's image. It would also stop every single node whose directory is moved to a larger disk.
- Agents know positions that the cluster has lost, but they cannot be changed to say so.

**What was narrowed.** Within one boot the notes notice such copies, and two ways to disarm them are closed: [note-forgotten](note-forgotten.md) and [refused-start-blanks-note](refused-start-blanks-note.md).
After a reboot, any one member that has kept its disk still exposes the others. To go back in time on purpose, restore a backup: that raises the versions and quarantines the sessions.

**Test.** `TestOldCopiesOnAllDisksAreNoticedAfterAReboot` in `internal/node`, marked as expected to fail.
