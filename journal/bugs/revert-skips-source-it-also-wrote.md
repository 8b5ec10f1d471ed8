# revert-skips-source-it-also-wrote

Status: fixed.

**Found by** the independent test of the fixes to takes and to undo, by a model.

**How it showed.** The session copied a task from a list, another agent took it off the list, and the session later wrote to that list. The revert deleted the copy.

**Cause.** A shard that the session had written was compared only in the versions that it had replaced, and not in those that it had read.

**Fix.** The other versions that it had read are an outside source, compared with what the shard will have after the revert. A sibling: text that the session had cut before `--since` was missed once it had read a later version. All the versions that it replaced now count.

**Cost.** A download for each of those versions.

**Test.** `TestARevertKeepsACopyFromASourceThatTheSessionAlsoWrote` and `TestARevertKeepsTextThatWasCutBeforeAnothersChange` in `cmd/readgate`.

**Since then** the command has stopped comparing texts, and those tests have gone with that. What it replaces is in [the trash](../trash.md).
