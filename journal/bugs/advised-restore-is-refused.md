# advised-restore-is-refused

Status: fixed.

**Found by** the independent test of the fixes to backups, by a model. The test below was written from its description, and the original case was not run again.

**How it showed.** A restore met a damaged segment, and advised `--position` with the last moment before it. The cluster refused that, since it had part of a later one.

**Cause.** A restore loaded as it read, from the newest segment back. The advice also went by the objects' names alone, so it could name a moment behind other damage.

**Fix.** A restore from a place reads the whole moment before it loads any of it. A moment is advised only once it has been read too.

**Cost.** Such a restore downloads everything twice.

**Test.** `TestTheRestoreThatAFailedOneAdvisesSucceeds` in `internal/cli/transfer` failed before.
