# pipelined-answer-never-taken-back

Status: fixed.

**Found by** an independent test of the fixes in progress, by a model.

**How it showed.** Of two pipelined GETs that a client dropped unread, only the last was taken back, and a stale PUT passed, 8 times of 8. It was a gap in the fix of [kb9-lost-answer](kb9-lost-answer.md).

**Cause.** Any next request ended the watch on an answer, though a pipelined one proves nothing.

**Fix.** The watch covers a pipeline's last 256 reads, until a request comes after its answers. The script now shows 0 of 8.

**Cost.** A reset takes back the pipeline's answers that were read, too.

**Test.** `TestPipelinedAnswersThatAreDroppedAreAllTakenBack` in `internal/server/httpapi`.
