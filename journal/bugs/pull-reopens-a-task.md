# pull-reopens-a-task

Status: fixed.

**Found by** the independent test of daily use, by a model.

**How it showed.** A plain `git pull`, after sync had been off, brought back a task that an agent had finished.

**Cause.** What git brought was an earlier version of the shard. Sync knew only the versions that its own directory had held.

**Fix.** The node now gives sync a shard's kept history. If the shard has had the pulled text, or every line of the pulled change, nothing is sent and the file gets the shard's text. If it has had only some, or the history is too short, that is a conflict.

**Siblings.** The same change inside a merge commit, which equals no version. That is why lines are compared, and not only texts.

**Test.** `TestAPullReopensNoTask`, `TestAnEditAfterAPullIsMerged` and `TestCommitsAndPullsCauseNoConflict`, in `internal/cli/mirror`.
