# late-commit-passes-for-parallel

Status: fixed.

**Found by** the independent test of the tools, by a model.

**How it showed.** After a reset, the earlier agent's slow edit passed for the new agent's own parallel commit, under rule 12, 4 times of 4.

**Cause.** Own writes were told by the session's name alone.

**Fix.** The session notes the last commit that was accepted after a reset and may have arrived before it. No write up to there counts as the asker's own. The script now gets 409.

**Siblings.** The reverse held too: the new agent's writes passed as parallel to the earlier agent's commit. That now counts no write as its own.

**Cost.** A reset sends back its session's commits in flight, for one more round.

**Test.** `TestEarlierAgentsLateCommitIsAnotherSessions` in `internal/node`.
