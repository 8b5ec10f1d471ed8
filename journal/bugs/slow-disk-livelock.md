# slow-disk-livelock

Status: fixed.

**Found by** the independent test of overload and limits, by a model.

**How it showed.** With syncs of 600 ms on both followers, every request got 503 at its deadline, whatever `--timeout` was. Some of the commits were applied.

**Cause.** A gateway took a submission for lost after 0.5 s, sent it again under a new number, and dropped the verdicts for the old one when they came. Every copy was ordered, and none was ever heard of.

**Fix.** Time no longer gives a submission up. The leader answers in order, so the verdicts of any later submission show that an earlier one was lost, and only then is it sent again.
If there is nothing else to send for 0.5 s, the gateway sends a barrier for that purpose. A change of leader or a broken connection still has everything sent again at once.

**Options that lost.** Doubling the wait with each resend, or keeping the old numbers, would still order copies, and so lengthen the queue that made the round slow.

**Siblings.** `/routez` gave a barrier 1 s, so a load balancer would have dropped every node of a slow cluster. It now allows 3 s.

**Cost.** On an idle gateway a lost message takes one more round to make good.

**Test.** `TestRequestsAreAnsweredThoughEveryRoundIsSlow` in `internal/node`, with syncs of 0.4, 0.6 and 2 s. All three failed before. The report's script got 200 each time, in 0.6 to 1.8 s.

## Reads that took nine syncs

**How it showed.** The script passed when that fix was made, and failed again later: with syncs of 600 ms, one or two GETs of three got 503 at the deadline. In memory, some failed at 400 ms.

**Cause.** There were two. The leader kept two batches in Raft, and on slow disks its idle batches always took both places. So a round took up to three syncs: one to get a place, one for the batch ahead, and its own.
And [a late answer is recorded again](late-verdict-backdates-fetch.md) until a round is no slower than the one before. A second round starts just after a sync has begun, so it was nearly always the slower, and most reads took three rounds.

**Fix.** A batch waits no more than 200 ms for a place, unless eight are in Raft. A round then takes one or two syncs.
A second record that took up to twice as long as the first now passes, but only if the request has less than twice that time left. With time to spare it is repeated as before.

**Options that lost.** Neither was built. Leaving out the second round on a node whose rounds have all been slow would halve the time, but a fetch would then count from its first record after any two faults in a row.
Dating a commit by what had been stored, and not by what had been ordered, needs no second round at all. But a new leader does not know when its predecessor answered.

**Cost.** Near its deadline, a fetch may count as answered two of its earlier rounds before it was, where that was one. That is still its own last round, as [the guarantees](../../docs/design/delivery.md#how-exactly-a-commits-arrival-is-known) say.
A deadline still bounds how slow a disk may be: four syncs must fit in `--timeout`. When the log begins a new file, which is every 32 MiB by default, a round takes two or three syncs more, and one read in the trials got 503 for that at 600 ms.

**Test.** `TestFetchesAreAnsweredInTimeOnSlowDisks` in `internal/node`, with syncs of 0.4, 0.6 and 0.8 s. Each of those failed before, and with only the first change the last two did.
`TestSecondRecordThatDisksHoldUpIsRepeatedThoughTimeIsShort` shows that a stall still gets another record. The script got 200 each time in three runs, with GETs of 1.9 to 2.7 s.
