# early-date-deadlocks-a-node

Status: fixed.

**Found by** the independent check, in one of seven runs on nine real nodes, after 25 short pauses. It was never released.

**How it showed.** A node stopped serving for good, with 10,458 goroutines waiting. The other nodes still took it to be up.

**Cause.** Two locks were taken in both orders. A read of a socket holds that socket's lock while it dates the input, and after a stall it told the table of arrivals, under the table's lock.
A roll call holds the table's lock while it asks an upload's socket whether the client has hung up. It took a stall of 30 ms, an upload under way and a roll call about it, so overload made it likely.

**Fix.** The date is kept by compare-and-swap. We went through all else that is called under a socket's or the poller's lock: the handing over of requests, the start of a stall, and the two users of `AfterHangUp`. None takes a lock that is held while a connection is asked.
Asking the sockets outside the table's lock would also have done. But an upload could then end and its client leave between the two steps, and it would pass for a broken one.

**Test.** `TestAnEarlyDateIsNotedWhileTheTableWaitsForASocket` in `internal/core/arrival`.
