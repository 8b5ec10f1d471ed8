# retry-overtakes-held-up-copy

Status: fixed.

**Found by** the simulation, in one seed.

**How it showed.** A PUT with a key broke off. Its agent fetched the shard at another node, and 41 ms after the first copy sent the PUT again to the first node. It was accepted, though that node had the first copy's key.

**Cause.** The goroutine with the first copy lost its core for 49.5 ms, just before it filed the key. A retry waited for unread requests only after the whole node had left its sockets alone for 100 ms.
Any edit redraws a seed, so we found this with a debugger on the unchanged binary, by listing its sleeps.

**Fix.** Unread requests now carry the time of the poll after which they came. A commit with a key waits for any that may be over 20 ms older than itself, and for connections of that age that are yet to be accepted. No other commit is held.

**What it leaves.** A retry that comes within those 20 ms can still overtake. So can one whose first copy lies on a connection on which the node is held up in finishing the previous answer, since no poll reports that.
Both are part of [kb7](kb7-retry-after-503.md).

**Cost.** A commit that waits takes a barrier and a goroutine. On four saturated cores that was 0 to 6% of commits, and 10 to 28% with a new connection for each request.

**Tests.** `TestRetryIsDatedByAFirstCopyWhoseGoroutineIsHeldUp` in `internal/server/httpapi`, and `TestListenerIsBehindUntilItsEarlierConnectionsHaveBeenDealtWith` in `internal/net/socket`.
