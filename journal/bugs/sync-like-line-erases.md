# sync-like-line-erases

Status: fixed.

**Found by** the second independent test of the fixes to sync, by a model.

**How it showed.** After `git restore`, a new line `## Notes from the call` erased all of the agents' work in the file. [An earlier fix](sync-tick-and-commit-conflicts.md) had brought this.

**Cause.** One line that kept the words of an agent's line cleared the whole file.

**Fix.** Such a line now accounts only for the line that it replaces. Every other change toward git's text is still a conflict.

**Test.** `TestOneLikeLineClearsNoOther`, in `internal/cli/mirror`.
