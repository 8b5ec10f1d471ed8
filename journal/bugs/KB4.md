# KB4

Status: fixed for copies of files. For snapshots of volumes it is a limit of the idea.

**Found by** reading the docs' caveats.

**How it showed.** Old copies were put back on most of the disks, or on that of a single node, and every host had rebooted. The cluster served from the copies. Commits that were acknowledged after they were taken were gone, and nothing said so.

**Cause.** After a reboot a node looked only at the bytes of its files, and a copy has the same.

**Fix.** A copy cannot have its original's time of birth. So at version 8 a node keeps a **seal**, `raft/seal`, with that time for the seal itself and for the log's tally. Each start and each stop makes a new one.
A directory whose seal does not fit is a copy. It may or may not be old, so it counts with the disks that have forgotten, and if those are a majority no voter gets a bound from its peers. That lasts until it has caught up with a leader.

An honest move still gets going:

| moved | goes on |
|---|---|
| by a rename, or with its volume | as before, since the files are the same |
| a minority of the voters at a time, or one of two | by its peers |
| a single node or most voters at once | by a vouch, and so in quarantine |

At first a host's note could clear a copy. That [lost commits](stale-note-clears-old-copy.md), and was removed.

**What lost.**
- The time of a file's last change would also show a copy that is written over the original. But `chown` sets it, and Kubernetes may run that at each mount. Making the seal anew does the same work.
- An inode's number is often used again by the copy, and some file systems change it at each mount. Only macOS uses it, where a copy can be given a time of birth.
- Counting a copy as a disk that has forgotten needs no new field. But peers would ignore it at a new address, and one of a pair could not be moved without a vouch.
- Waiting for an operator after every reboot of all hosts closes the rest too. But every single node would then need a vouch after each reboot, and an operator who is always asked will automate the answer.

**Cost.** The last row of the table, two syncs at each start and stop, and a flag in a heartbeat's reply.

**What remains.** Take two histories.

1. All hosts lose power at noon, and come back.
2. All volumes are snapshotted at noon. The cluster goes on and acknowledges commits. The hosts then go down, the snapshots are put back, and the hosts come back.

Every node finds the same blocks, no note, and the same replies from its peers. The first must serve without an operator. These are not noticed either:
- An original that is started again after its copy has gone on. It is as it would be if no copy had been made.
- A copy from before `finalize`, or from a file system that keeps no times of birth. It has no seal.
- A copy of a running node that is written over its files in place, if that same run ended in a crash.
- A copy of the directory of `up` at another path and on other ports. The manual offers that as a second cluster, so it is not doubted.

Within one boot the notes notice snapshots too, and two ways to disarm them are closed: [note-forgotten](note-forgotten.md) and [refused-start-blanks-note](refused-start-blanks-note.md).

**Tests.** `TestOldCopiesOnMostDisksAreNoticedAfterAReboot` in `internal/node` fails for files without the fix, and is marked as expected to fail for volumes. The tests beside it move directories.
`TestAnOldCopyOfFilesIsNoticedInAnotherBoot` in `cmd/readgate` uses real files.
