# sync-switch-converts-line-ends

Status: fixed.

**Found by** the independent test of the fixes to sync, by a model.

**How it showed.** With `core.autocrlf`, a change of branch and back rewrote a shard that had mixed line ends.

**Cause.** A conversion was undone only if one of the two texts had no CRLF at all.

**Fix.** Each line gets the end that it has in the base. That is done only if git says that it converts the file: before, a deliberate conversion could have been dropped.

**Test.** `TestMixedLineEndsStayAsTheyAre`, in `internal/cli/mirror`.
