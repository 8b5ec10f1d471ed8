# slow-disks-elect-nobody

Status: fixed.

**Found by** an independent test on real processes, by a model.

**How it showed.** Three nodes whose syncs took 500 ms served every request. Once the leader was killed, paused or restarted, no other was elected, and every request got 503 for the minute that was watched. One slow follower and a dead leader were enough.

**Cause.** A vote leaves only after its sync. A member stood again 0.3 to 0.4 s into every election, and Raft's pre-candidate ignores the votes that then arrive. Nothing lengthened that time.

**Fix.** Only timers change, and one pre-vote is dropped, as the network may drop any.
- The time for an election doubles with each term in which nothing has committed, up to 4.8 to 6.4 s. A member reads that number from its term and its log, so there is no counter to reset. The first election has the time that it always had.
- That time begins once the member's own vote is on its disk, so equally slow disks can elect in the first term.
- A candidate ignores pre-votes until then. Its consent would wait for the same sync, and depose it just as it won. That halved the time where only the candidate was slow, from eight syncs to four.
- The time also begins when a member's own pre-vote, which may be the last to come, makes it a candidate. That case had only the 60 to 160 ms of a retry.

**Siblings.** With a round trip of 400 ms nobody was elected either, for the same cause and a second one. Raft deposes a leader that has no answer from a majority within 280 ms. An established leader gets a steady stream of answers, however late, but a new one has to wait for a whole round trip.
So its Raft now ticks at a third of the rate until its first entry has committed. Round trips of up to 700 ms were tested. From about 0.8 s a new leader still cannot last, but a request, which takes several trips, then has little chance within the default timeout.

**An attempt that failed.** I first removed the longer wait that follows a failed candidacy, as the doubling seemed to cover it. With round trips of 200 ms the slowest of 100 elections on three members then took 7.0 s, against 1.8 s before. That wait keeps a member that has yielded from standing again too soon, so it stays, and doubles too.

**Cost.** None for the usual failover. After several failed elections in a row, the next may begin up to 6.4 s after the fault has ended. A leader that goes deaf before its first commit steps down after up to 1.7 s, and not 0.6 s.
On real processes the first answer came 3.8 to 8.1 s after the leader's loss with syncs of 500 ms, and 7.0 to 7.8 s after it with 800 ms (six runs in all).

**Test.** `TestALeaderIsElectedThoughVotesWaitForSlowDisks` and `TestALeaderIsElectedThoughTheMembersAreFarApart` in `internal/node`. Every case of both failed before.
