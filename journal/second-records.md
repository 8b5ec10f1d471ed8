# When is a read recorded twice?

## The problem

A commit that arrives before a fetch was answered must not be excused by it. A fetch counts from its record, so one whose answer waits over 50 ms is recorded again.
Since [a bug](bugs/late-verdict-backdates-fetch.md) those 50 ms had counted from the read's submission. On twelve busy nodes that gave second records to 5% of reads when the median read took 28 ms, and to 51% at 81 ms.
Each took a goroutine and a submission of its own, just when the cluster was slowest. And where all rounds are slow the second record is as late as the first, so it proved nothing more.

## Options

The window that matters opens when some gateway can date the read's position before a commit's first byte. Only the last option was built.

| count the 50 ms from | |
|---|---|
| the submission | Time in queues counts, though the read has no position yet. |
| the verdict's arrival | That was the bug: a verdict can be seconds late. |
| the ordering | It is safe, but a round of Raft took 20 to 50 ms on 99 servers, and all of that would count. |
| the storing | It is exact while the leader lasts, since that dates positions by when a majority had them. But the next leader knows only when they were ordered. After a slow sync and an election the window would be as long as that sync. |
| **the ordering, plus the time in Raft as far as that is usual, and at most 50 ms** | A round is usual as far as the gateway's last one took as long. |

The gateway translates the leader's times by the upper bound of the clocks' difference, so that they come out early. An operation that was sent twice counts from its first submission, as before.

So the window is 50 ms from the storing, as before. If the leader is lost just then, a usual round is added. A second record was already allowed that much, and the simulation's limits are unchanged.
Steady rounds of up to 100 ms in Raft, after any wait in queues, now need no second record.

The answers of a batch that are still overdue share one round. Each is checked again just before its own write, since the node may stall between two of them.

## Tests

`TestReadNeedsNoSecondRecordWhereRoundsAreSteadilyALittleSlow` has syncs of 80 ms, and the bug's own test is unchanged.
The bug is now also planted in the simulation, and 53 of 60 seeds reach a shared second record.
400 seeds did not find the plant until a client was added that pauses a node just behind its fetch. Then the 74th did.
