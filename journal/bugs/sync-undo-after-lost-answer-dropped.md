# sync-undo-after-lost-answer-dropped

Status: fixed.

**Found by** the independent test of the fixes to sync, by a model.

**How it showed.** On nodes of release 9, a person's new line was committed, but Ctrl-C took the answer. An agent added a line beside it, and the person removed theirs again. The next pass put it back, and reported nothing.

**Cause.** A change that the history could not show was taken not to have arrived. The file then equalled its old base, and passed for unchanged.

**Fix.** If the file has gone back to that base and the history is too short, the change is taken to have arrived. The undo is then weighed as it would have been after an answer.

**Cost.** That is a needless conflict if the commit never arrived.

**Test.** `TestAnUndoAfterALostAnswerIsAConflict`, in `internal/cli/mirror`.
