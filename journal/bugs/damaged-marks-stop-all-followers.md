# damaged-marks-stop-all-followers

Status: fixed.

**Found by** the independent test of the fixes to copied directories and continuous backups, by a model.

**How it showed.** After some dozens of a follower's restarts, the shard of its marks was over 1 KiB, and so was stored as a body. With one replica, one damaged byte there stopped every follower for good, also in a new place. The node was never ready again.

**Cause.** A mark reads that shard before it writes it, and `readgate rm` refuses a system shard. Since [twin-commit-passes-copy](twin-commit-passes-copy.md), a follower stores nothing that it could not mark.

**Fix.** The cluster keeps only as many marks as go inline, so they never have a body. Nor can a vouch leave them with a body that only the lost disks had.

**What lost.** Overwriting marks that cannot be read was weighed. But a gateway cannot tell a lost body from a slow replica, so an ordinary outage could erase the marks.

**Cost.** There are 60 marks in place of 256. A follower may need `--continue-after` if another has been restarted about thirty times while it was away.

**Siblings.** The other shards of backups are a few dozen bytes. The tokens' table and the signers do become bodies: see [damaged-tokens-need-restore](damaged-tokens-need-restore.md).

**Test.** `TestAFollowerGoesOnThoughEveryBodyIsDamagedAfterManyMarks` in `internal/cli/transfer`, which failed before.
