# KB20

Status: narrowed, still open.

**Found by** the project's own benchmark of overload, `bench/overload`. [The journal of admission](../admission.md#on-half-the-cores) has the causes, the fixes and what was tried in vain.

The four rows were run again after those fixes, once each for 8 s with `--memory 1GiB`. The machine was very busy, with a load average of up to 125 on 32 cores, so the times say little.
No row had an election, a 503, a violation or an answer that took over 3 s.

| row | how it showed | cause | now | test |
|---|---|---|---|---|
| `long-memories` | 1,473 MiB resident | Replicas kept every session that they had loaded until the next checkpoint. | 699 MiB | `TestLoadedSessionsStayWithinTheirBudget` in `internal/replica` |
| `large-writes` | refusals took 2 s | An upload was refused only once it had been read. | a p99 of 422 ms, where a quiet machine gave 71 and the target is 100 | `TestBurstOfUploadsIsRefusedBeforeItIsRead` in `internal/gateway/admission` |
| `one-session-rejections` | 503s | A session that had been written whole gave no view from before its last event. | no 503, and no bystander refused | `TestACommitThatWaitsIsJudgedAfterItsSessionIsWrittenWhole` in `internal/replica` |
| `trickling-sessions` | the node was locked out | Stalled requests could take all the room for requests. | bystanders' p99s of 16 and 44 ms, and two of their requests got 429 | `TestStalledSessionsLeaveRoomForOthers` in `internal/gateway/admission` |

**Sessions that met in a slot.** Shares were kept in 16,384 slots by a hash, so a session that met a flooding one in its slot shared its refusals, and its debts for the log.
A session now takes a free slot among eight for as long as it has requests, and a debt names its debtor. That costs a request two more atomic operations.
`TestASessionThatHasUsedItsShareCostsNoOtherARefusal` and `TestNoSessionWaitsForTheDebtOfAnother` in `internal/gateway/admission` both failed before.

**What is left.** A bystander can still get 429 beside a flood from thousands of sessions: twice in the run above. It also did 16 times in an earlier run of `one-session-rejections`.
Both rows were run once more on a build that logged the cause of each such refusal, at a load average of about 150. `one-session-rejections` had none, though one of the flood's own requests got 503 after 4.6 s.
`trickling-sessions` had one: the room for requests was full, with 191 of 192 MiB, of which stalled requests had their 95. The rest must have been requests that had just come, or had been cut off and had yet to run.
That memory is really in use, and a new request of the flood looks like a bystander's until it stalls. Nothing is applied by a 429, and the request can be sent again.

**Tried, and taken out.** Giving back a request's room as it is cut off makes the test pass. But nothing then bounds the requests that have yet to run to their ends:
with `--memory 1GiB` and none of them running, all of 100,000 were let in, which is 3,125 MiB. Letting the bystander wait for that room holds the same memory. So no fix is left to try.

**[Places for attempts](../admitting-attempts.md) do not cure it.** They order the queue for work, and this refusal is for memory, before any queue. The bystander's first request has no place, and nor have the flood's.

**Chunked uploads that are closed with no answer.** This was suspected to be another bug, and is the documented limit on stalled requests. With `--memory 256MiB`, up to 57 of 300 simultaneous chunked uploads of 1.25 MiB were reset, in some runs.
A build that logged each cut showed that limit as the cause of all 20 in its runs. Such an upload is read for a while before it can be refused, and counts for 160 KiB or more meanwhile.
Uploads with a length met it at 3,000, twice. With 1 GiB none of 3,000 of either kind did. Nothing of an upload that is cut off is applied.

[The manual](../earlier-figures.md#overload) also marks the rows that miss a target of speed.

**Test.** `TestRequestsThatWereCutOffCostNoOtherARefusal` in `internal/gateway/admission`, expected to fail.
