# slow-reset-hides-told-version

Status: fixed.

**Found by** the independent test of the fixes to dropped answers and refusals, by a model.

**How it showed.** A session had a stale read of a shard, and a slow reset in flight. It wrote with its old `version`, and was told the current one. The reset was decided, another session wrote the shard, and a commit that rested on the told version was accepted.

**Cause.** `toldVersions` left out a shard of which the session had a stale read, since that read rejects every commit. The reset then ended that read. The fix of [slow-reset-hides-refusal](slow-reset-hides-refusal.md) had covered only a current read.

**Fix.** The exception is gone. Such a version is logged as implied, like any other.

**Cost.** One more round for each `stale_read` that names a shard whose write had a `version`. If that round fails the answer is 503.

**Test.** `TestAToldVersionOutlastsTheResetOfAStaleRead`.
