# old-copy-passes-on-its-note

Status: fixed for copies of files. For snapshots of volumes it is a limit of the idea.

**Found by** a model that read the manual's caveats against the promises.

**How it shows.** A stops cleanly, and its directory is copied. A and C go on and commit while B is away. A then returns on the copy, and B returns too. They serve without those commits, and with no quarantine, in three cases.

| case | why A is believed |
|---|---|
| Its `--note-file` is put back with the directory, and C is away. | The note says that this disk is the latest. |
| C is replaced by an empty host, and all have rebooted. | B confirms A's stop note, by [the rule for a lost volume](kept-note-confirms-old-copy.md). Both disks that had the commits are gone, which is beyond promise 1. |
| B was A's deputy, A went on by a vouch, and C is away. | B knows of no later run of A, and says so. |

**Cause.** Each is a proof that A has not run since its stop, and rests on something that a second fault has made untrue.
A and B have the same disks, notes and messages as in the history in which A never ran again. There they must serve, or no clean stop of pods would recover with a member away.

**Fix.** A copy of files is now told from its original by [a seal](KB4.md). Its stop note and its note file then prove nothing, and it confirms no peer's stop note. That closes all three cases.

**Cost.** A directory that is honestly moved to another host while a member is away waits for that member, or for a vouch.

**What was weighed for snapshots.** A snapshot keeps the seal, so the two histories above stay alike.
- Waiting for C closes the first and the third, and waiting for a vouch the second. That gives up [clean stops](../clean-stops.md) whole.
- Peers could remember which notes have been spent. But B was away when this one was.
- A vouch could void the deputy's word. But the copy is older than the vouch, and the deputy has not heard of it.
- A quarantine after each such start would keep stale commits out, but not the loss. Every eviction with a member away would then stop all agents.

**What a user can do.** Put no snapshot back while another member is away or empty. Keep note files out of snapshots.

**Tests.** The three in `internal/node/oldcopy_test.go` fail for files without the fix, and are marked as expected to fail for volumes.
