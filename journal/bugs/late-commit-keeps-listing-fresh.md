# late-commit-keeps-listing-fresh

Status: fixed.

**Found by** the independent test of the tools, by a model.

**How it showed.** After a reset, the earlier agent's slow commit created a shard, and the new agent's listing stayed fresh, 4 times of 4.

**Cause.** A folder tells a session's own creates from others' by the name alone.

**Fix.** The session notes the last commit that was accepted after a reset and may have arrived before it. A listing from before that commit goes stale on any create or delete, under whatever name. The script now gets 409.

**Tried, or not built.** Refusing the late commit would be simpler, but the contract has it judged by its own reads.

**Siblings.** `GET /v1/session` marks the listing too.

**Cost.** After such a commit, the new agent's own create may make its listing stale once.

**Test.** `TestEarlierAgentsLateCommitIsAnotherSessions` in `internal/node`.
