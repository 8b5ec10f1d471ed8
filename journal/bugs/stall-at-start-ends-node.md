# stall-at-start-ends-node

Status: fixed.

**Found by** `TestRealClientsProveTheirFetchesAfterAConflict`, which crashed once on an overloaded machine.

**How it showed.** The process ended on a nil pointer as it began to listen.

**Cause.** The poller ran before its listener had been given it. A stall in between had the listener flushed.

**Fix.** The poller starts afterwards.

**Cost.** None.

**Test.** `TestStallAtTheStartFlushesTheListenerOnlyOnceItIsWatched` in `internal/net/socket` fails if a new poller runs before it is started.
It takes the steps of `Paced` itself, to stall between them, so it does not check their order in `Paced`.
