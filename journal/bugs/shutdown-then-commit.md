# shutdown-then-commit

Status: fixed.

**Found by** the independent test of the clients and connectors, by a model.

**How it showed.** A client called `shutdown` with an answer unread, `close` a millisecond later, and then sent its stale PUT. That was accepted, 30 times of 30.

**Cause.** After the end of the stream a timer looked for the reset once, 10 ms later, and the commit came first.

**Fix.** The connection waits in the poller, which reports the reset as it comes. The script now shows 0 of 30.

**Siblings.** An answer with `Connection: close`, which Python's `urllib` always asks for, was not watched at all. The node now ends its own stream, and waits in the same way for the client's end. It cannot under TLS, where clients leave the farewell unread and so all reset. [A reset could also be lost](reset-taken-for-clean-close.md).

**What it leaves.** These are part of [kb9-lost-answer](kb9-lost-answer.md). A keyed commit at another node overtook the news 32 times of 100, and 0 times once it [asked first](../roll-call.md#widened). A close that comes over 10 ms after the shutdown is not seen. A client that has read all may shut down and wait for the node's end, so the node must send that, and after it no kernel sends a reset.

**Cost.** A connection with `Connection: close` keeps its descriptor until the client closes too, for 25 s at most.

**Tests.** `TestCommitRightAfterAShutdownAndACloseGainsNothingFromTheDroppedAnswer` and `TestFirstFetchThatIsDroppedUnreadPermitsNothing` in `internal/server/httpapi`.
