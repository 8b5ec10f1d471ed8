# dealt-shard-skips-heading-guard

Status: fixed.

**Found by** the independent reading of the code, by a model.

**How it showed.** A model wrote all that `read` had shown of a dealt list to another shard, and the heading was stored.

**Cause.** The guard asked whether a 304 would be safe, and that is never so for a dealt list, or after a merge.

**Fix.** It asks whether any read of that version counts.

**Test.** `TestTheHeadingOfADealtOrMergedReadIsNotStored` in `internal/server/httpapi`.
