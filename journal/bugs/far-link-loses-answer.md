# far-link-loses-answer

Status: fixed.

**Found by** a model that compared what the product relies on with what Linux does.

**How it showed.** A link with a round trip of 50 ms lost a fetch's answer. The agent timed out, and its stale write was accepted, 10 times of 10.

**Cause.** The node looked once, after 500 ms, at whether TCP's timer had retransmitted. On a longer link TCP first sends a probe, and its timer comes later than that.

**Fix.** A fetch that would end a stale read now needs [proof](../delivery.md). For any other, the node goes on looking until the answer has been acknowledged.
It is lost once all of it has left, and nothing more has been acknowledged for a round trip and 100 ms.

These are writes that were accepted, of 10, when the agent gives up after 1 s. Each cell is for 11 bytes and for 15 KB.

| round trip | before, either fetch | a fetch after a rejection | a first fetch |
|---|---|---|---|
| 50 ms | 10, 0 | 0, 0 | 0, 0 |
| 120 ms | 10, 10 | 0, 0 | 0, 0 |
| 300 ms | 10, 10 | 0, 0 | 10, 10 |

In the last cell the blind write comes by a faster link, and overtakes the take-back. That is part of [kb9-lost-answer](kb9-lost-answer.md).

**Tests.** `TestRequestThatDoesNotAcknowledgeARefetchProvesNothing` and `TestAnswerThatTheNetworkLosesIsTakenBack` in `internal/server/httpapi`. Both run on loopback. The table needed a delaying network device, which no test sets up.
