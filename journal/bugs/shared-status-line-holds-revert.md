# shared-status-line-holds-revert

Status: fixed.

**Found by** the independent test of the fixes to rebuilds and reverts, by a model.

**How it showed.** A session had read a finished task, and wrongly set 20 others to `status: done`. Once the first was deleted, `revert --session` left all 20.

**Cause.** Since [the fix for short lines](revert-erases-short-copied-line.md), only a new value in the source excused such a line, and a deleted source has none.

**Fix.** A field that the session has only set anew is no copy from a shard that it has only read.

**Cost.** One short field that is copied over another of its label is not kept.

**Test.** `TestAFieldThatIsSetAnewIsNoCopy` in `cmd/readgate`.

**Since then** the command has stopped comparing texts, and those tests have gone with that. What it replaces is in [the trash](../trash.md).
