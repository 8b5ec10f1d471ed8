# slow-disk-livelock

Status: narrowed, still open.

**Found by** the independent test of overload and limits, by a model.

**How it showed.** With syncs of 600 ms on both followers, every request got 503 at its deadline, whatever `--timeout` was. Some of the commits were applied.

**Cause.** A gateway took a submission for lost after 0.5 s, sent it again under a new number, and dropped the verdicts for the old one when they came. Every copy was ordered, and none was ever heard of.

**Fix.** Time no longer gives a submission up. The leader answers in order, so the verdicts of any later submission show that an earlier one was lost, and only then is it sent again.
If there is nothing else to send for 0.5 s, the gateway sends a barrier for that purpose. A change of leader or a broken connection still has everything sent again at once.

**Options that lost.** Doubling the wait with each resend, or keeping the old numbers, would still order copies, and so lengthen the queue that made the round slow.

**Siblings.** `/routez` gave a barrier 1 s, so a load balancer would have dropped every node of a slow cluster. It now allows 3 s.

**Cost.** On an idle gateway a lost message takes one more round to make good.

**Test.** `TestRequestsAreAnsweredThoughEveryRoundIsSlow` in `internal/node`, with syncs of 0.4, 0.6 and 2 s. All three failed before. The report's script got 200 each time, in 0.6 to 1.8 s.

**What is left.** The tester's script passed when this fix was made, and fails again on the final build: with syncs of 600 ms, one or two GETs of three get 503 at the deadline, while every PUT gets through.
The likely cause, not traced, is that an answer which has waited over 50 ms is now recorded again, so that on such disks every read takes a second round. This part has no test yet.
