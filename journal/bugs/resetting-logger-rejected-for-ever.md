# resetting-logger-rejected-for-ever

Status: intended. It is a [stated limit](../../docs/guarantees.md#limits-of-the-idea).

**Found by** the independent test of the fixes to retries, by a model.

**How it showed.** In scope `commit`, an agent closed every connection with a reset, and began each attempt by committing a line of a log. Its real commit got `unread_target` 20 times of 20. `6f358d0` accepts it, since it took no answer back.

**Cause.** A fetch that was taken back spares the next one through a mark on its record ([resetting-client-out-of-phase](resetting-client-out-of-phase.md)). The accepted log line retires that record, so each attempt is a first offence.
By reading, a launcher that resets the session or takes a new name after each rejection does the same.

**No fix is possible without a wrong accept.** Two agents each repeat one attempt: commit a line of a log, GET a shard, reset that connection, and PUT the shard.
1. One reads the whole answer first, and always closes so.
2. The other gives up on each answer once it has reached its host, and writes over text that it never saw.

Their requests are the same. Each host acknowledges the answer and then sends a reset, so a node's socket shows the same too, and any rule gives both the same verdicts.
Rule 6 forbids every PUT of the second, since its client cancelled each fetch. So at whichever attempt the first gets through, the second is wrongly accepted.
Both were run on three real processes. Each got `unread_target` 20 times of 20, and `6f358d0` accepted each at once.

We keep the side that rejects. Fetching again with nothing in between used to get the first agent through, but did the same for one that drops twice in a row.
Under [proof by close](../delivery.md) it gets through only by closing normally when it is asked to, and its rejection says so.

**Not built.** Each of these only chooses the attempt at which both agents pass.
- Keep the suspected subjects past an accept, for their next fetch. The second agent then passes at its second attempt. It cannot help a new name, whose first attempt has no past.
- Believe in the habit once the connection of a commit has been reset too. The second agent may do that as well, and did in the run above.

**Tests.** `TestRefetchHelpsOnlyOnceItsClientHasClosedInGoodOrder` in `internal/server/httpapi`, and `TestNoNumberOfDropsPermitsAWrite` in `internal/core/session`.
