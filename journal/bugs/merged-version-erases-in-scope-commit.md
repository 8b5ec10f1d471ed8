# merged-version-erases-in-scope-commit

Status: fixed.

**Found by** the independent test of the fixes to merges, by a model.

**How it showed.** [A write from a merged text](merged-version-names-two-texts.md) still erased a teammate's claim in scope `commit`, 20 times of 20.

**Cause.** The guard needs the sent text, and in that scope an accept leaves its session nothing.

**Fix.** If a PUT's base is no later than its session's last accept, the gateway looks that version up in the record of commits. If it was the session's own merge, the sent text is worked out again: the merge's change, made on the version that it had read. The usual guard follows, on a moved shard too.

**Tried, or not built.** A session could keep the positions of its merges. But replicas skip the events of such sessions, and it would still lack the text. The mark of a refetched shard outlasts an accept, but lasts until a reset, and would cost a rejection for each later write.

**Cost.** One look-up for such a PUT. A merge whose reads the record no longer has is not guarded. The simulation's record is that short, so its agents make these PUTs only in scope `session`.

**Test.** `TestThePositionOfAMergeNeverLetsItsOwnTextOverwriteTheResult` and `TestInScopeCommitASentTextIsNotMergedAsIfItWereTheResult` in `internal/server/httpapi`.
