# lost-answer-misjudged

Status: open.

**Found by** the independent test of [kb9's sixth fix](kb9-lost-answer.md), by a model. A filter on the client's socket dropped every packet with data. No fix has been tried for either case: they were found too close to the release.

## A connection that the node closes at once

**How it showed.** bob sent a first GET with `Connection: close` under TLS, as Python's `urllib` does with every request. Its answer was lost. His PUT got 200, 40 ms or 1.5 s later, 8 times of 8. Without that header it got 409.
The same happened in plain HTTP at a node that was draining after SIGTERM. The write is blind, and not stale: a fetch that would replace a stale read needs proof.

**Cause.** `endAfterAnswer` in `internal/server/http1/fate.go` closes such a connection at once. The answer's fate is then unknown, and nothing looks for its acknowledgement. By the code, a connection past the node's limit is closed in the same way.
The docs had counted the case of TLS among the limits of the idea. That is right for an answer that lies unread. A lost one leaves unacknowledged bytes in the socket.

**What is left to try.** Send TLS's farewell, and keep the socket until the answer is acknowledged or lost. Clients leave that farewell unread and so reset the connection, which must take nothing back. If such a reset comes ahead of a delayed acknowledgement, an honest client could be rejected every time. A draining node would have to wait for these sockets too.

## A lost fetch spoils its repeat

**How it showed.** bob's GET was lost. He left it open, fetched again on another connection, read that answer, and sent a PUT. It waited 250 ms and got 409. One more GET and PUT passed.
It passed at once if he had closed the first connection, or waited 0.8 s. With 100 ms between the fetches, release 9 does the same. With 10 ms it is new with the sixth fix: 5 of 5, against 0 of 5.

**Likely cause,** from reading the code. `absorb` in the package `session` folds the second fetch into the first one's record. So `hadLaterFetch` finds no later read, and the unacknowledged answer decides.

**Tests.** `TestLostAnswerThatEndsAConnectionOfTLSPermitsNothing` and `TestLostFetchDoesNotSpoilItsRepeat` in `internal/server/httpapi` are marked as expected to fail. None covers a draining node.
