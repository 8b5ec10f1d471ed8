# shutdown-hides-unread-answer

Status: fixed.

**Found by** an independent test of the fixes in progress, by a model.

**How it showed.** A client called `shutdown` and then `close` with an answer unread, and its stale PUT was accepted, 8 times of 8. It was a gap in the fix of [kb9-lost-answer](kb9-lost-answer.md).

**Cause.** Its kernel sends the end of the stream, and then the reset. The node closed at the first, and a reset after it shows as another error.

**Fix.** That error counts too, and a connection that ends after a read is kept for 10 ms and looked at again. That also covers a TLS client's farewell. The script now shows 0 of 8.

**Cost.** 10 ms of a descriptor for such a connection. At first [a commit within those 10 ms still won](shutdown-then-commit.md).

**Test.** `TestAnswerThatIsDroppedAfterAShutdownIsTakenBack` in `internal/server/httpapi`.
