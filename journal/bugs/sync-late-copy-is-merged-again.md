# sync-late-copy-is-merged-again

Status: fixed.

**Found by** the independent test of the fixes to sync, by a model. Release 9 does not have it.

**How it showed.** A person added a task, and an agent moved it to Done. A proxy then repeated sync's commit, or delivered a first copy that it had held. The task was open again.

**Cause.** The node merged any commit whose shard had changed, even if the change was that very commit.

**Fix.** It merges only if the history shows that the same author has written nothing since the commit's base. Otherwise it answers 412, and sync looks for its change in the history.

**Cost.** One read of the history for each merge at the node, which has not been timed. Two directories with one holder's token merge their races at the client, where [one can starve](sync-same-token-starves.md).

**Test.** `TestARepeatedCommitIsAppliedOnce`, in `internal/cli/mirror`.
