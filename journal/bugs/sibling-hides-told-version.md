# sibling-hides-told-version

Status: fixed.

**Found by** the independent test of the fixes to parallel refusals, by a model.

**How it showed.** In scope `commit`, a session fetched a shard and sent two adds to it. One was accepted. The other named a `version`, and was told the current one. Another session wrote the shard, and the first one's next commit was accepted.

**Cause.** `toldVersions` let a read that had moved stand for the answer. Here the sibling that moved it has also retired it.

**Fix.** Where reads may be retired, the version is always recorded. Elsewhere only a read that is stale stands for it, and rule 12 keeps this one from being so.

**Cost.** In scope `commit`, one more round for each `stale_read` of a shard whose write names a version.

**Test.** `TestAToldVersionOutlastsTheParallelAcceptThatMadeIt`.
