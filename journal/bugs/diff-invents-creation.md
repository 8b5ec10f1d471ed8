# diff-invents-creation

Status: fixed.

**Found by** the independent test of the operators' tools, by a model.

**How it showed.** Once the version before the last had been trimmed, `diff` showed every line as added to version 0.

**Cause.** A history of one version looks the same whether the shard is new or its earlier versions are gone, and the command assumed that it was new.

**Fix.** A shard's head records whether its version is its first, in an optional trailing field. Without that, `diff` of a lone version fails with `version_gone`. `diff SHARD 0` still shows it whole.

**What failed.** I meant to use the record of how far a partition's history has been trimmed, which needs no new field. Format 4 does not have it, so a directory from then would still have got the false answer.

**Siblings.** `revert` and the dashboard already said that no earlier version is kept.

**Cost.** Two bytes in the head of a shard that has one version. For a shard that was written once before the upgrade, `diff` cannot tell, and fails.

**Tests.** `TestDiffTakesNoEditForACreation` in `cmd/readgate`.
