# late-retry-overtakes-first-copy

Status: open.

**Found by** the independent test of the second fix to retries, by a model.

**How it showed.** A stale PUT with a key timed out at a paused node. Its agent fetched elsewhere, and retried there on a pooled connection 50 ms before the node resumed. The retry was accepted, 70 times of 248. At 200 ms before, none was.
With a large backlog, retries that did wait were accepted too: 352 of 5,400 with 900 agents, and 6,022 of 10,000 with 2,000, on nodes with two cores.

**Cause.** A commit waits for an earlier copy only if it has itself lain unseen for over 100 ms ([token-retry-overtakes-first-copy](token-retry-overtakes-first-copy.md)). This one is too young, though its first copy is still in the listener's queue. And the wait is a fixed 50 ms, which a large backlog presumably outlasts.

**What is left to try.** A stall is the node's, and not a connection's. The poller sees the gap between its polls, so it can hold every keyed commit until the backlog has been taken up. That has not been built.

**Test.** `TestRetryThatCameAtTheEndOfAStallIsDatedByItsFirstCopy` in `internal/node`, which is expected to fail. It gives the gateway the two copies in that order, and has no real pause, so a fix must have it tell of the stall too.
