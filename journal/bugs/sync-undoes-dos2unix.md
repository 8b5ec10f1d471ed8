# sync-undoes-dos2unix

Status: fixed.

**Found by** the second independent test of the fixes to sync, by a model.

**How it showed.** With `* text=auto`, a person took the CRs out of an agent's script and committed, and sync put them back.

**Cause.** Any change of line ends near a git command was taken for git's.

**Fix.** CRs that have gone are git's doing only after a move or a stash. After commits alone the change is sent, and after other commands it is a conflict.

**Test.** `TestEverydayEditsAreSentAfterACommit`, in `internal/cli/mirror`.
