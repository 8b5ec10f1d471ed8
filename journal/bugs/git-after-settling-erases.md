# git-after-settling-erases

Status: fixed.

**Found by** the independent test of earlier kinds of bug, by a model.

**How it showed.** A person kept the shard's side of a conflict and ran `git stash`. Sync sent the committed text as their choice.

**Cause.** Once the copy had gone, whatever the file held was vouched for.

**Fix.** A conflict records where git stood, and which file was there, when it was last looked at. The file is vouched for only if git cannot have replaced it since.

**Siblings.** A switch, a reset or a pull in place of the stash.

**Test.** `TestGitDoesNotSettleAConflict`, in `internal/cli/mirror`.
