# later-version-unguards-scope-commit

Status: intended. Scope `commit` is [the operator's word that an agent forgets](../../docs/guarantees.md) at each accept.

**Found by** the second independent test of the fixes to merges, by a model.

**How it showed.** In scope `commit`, Bob's claim was merged, and Cat then wrote. Bob fetched, ignored that text, and PUT a change of the one that he had sent, with no version. That erased two claims.

**Cause.** The accept ended all that his session knew. The gateway [works out a sent text](merged-version-erases-in-scope-commit.md) only where a version would name two texts, and here none does: a write that names the merge's position is rejected.
The same requests erase Cat's write in an undeclared shard too.

**Not built.** The gateway could look up the session's last accept at every PUT of a declared shard. That is one more round for each, and one commit in between would defeat it. Scope `session` keeps the text, and rejects this PUT.

**Test.** `TestInScopeCommitASentTextIsNotMergedAsIfItWereTheResult` in `internal/server/httpapi` has the case that is guarded.
