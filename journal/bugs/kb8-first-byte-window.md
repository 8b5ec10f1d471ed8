# kb8-first-byte-window

Status: narrowed. What is left is a limit of the idea.

**Found by** the project's own docs and journal, which stated it as a limit. The independent check of clients' records, by a model, wrote a script for it.

**How it showed.** A fetch that was sent just after a commit's first byte excused it, 11 times of 200.

**Cause.** A barrier that was back within 100 ms stood for the arrival.

**Fix.** The arrival is the kernel's stamp, placed in the order by the leader's clock; see [dating](../dating.md). The script showed 4 of 100 while the gateway took the upper bound of the clocks' difference, and 0 of 100 once it took the lower bound where the two are close.

**Narrowed again.** A position was dated by when it was given out, a round of Raft before any answer can leave. The leader now dates it by when a majority had stored it. Under a light load on a busy machine, 125 of 438 stale commits that were sent before their fetch's answer had come were accepted before that change, and 37 of 429 after it. That is one run of each, side by side. An agent with no rival that reads on one node and commits on the same or another was rejected 0 times in 6,300, on 3 and 6 nodes, idle and loaded.

**Narrowed a third time.** The receipt of a fetch that may replace a stale read now says when its last write began, on the leader's clock. The session keeps that until its next accepted commit. A commit that is sure to have come earlier is judged from before the fetch.
Of stale commits that were begun just before their fetch's answer came, 57 of 214 were accepted before, and 16 of 212 after. That is one run of each, side by side, on a very busy machine. An honest agent was rejected 0 times in 300.

**Narrowed a fourth time.** Each node keeps the times of its last answers, and a commit that closely follows a fetch [asks for them](../roll-call.md#widened). That covers first fetches, changes of leader and accepted siblings.
At the commit's own node the comparison is exact. At another its error is the question's way there, or the clocks' measure if that is better.

**Narrowed a fifth time.** A commit [waits for the node](../roll-call.md#tracing-a-fetch) that served its fetch, and for the answer to a fetch that has just been recorded again. Joined packets are dated by the first poll that saw any of them, if that is before the kernel's stamp.

**Tried.** An event after each write would close the window, but an honest agent's commit would have to wait for it, or be taken for the earlier one. A prototype of that rejected 64 to 87% of a quick agent's commits.

**What is left.** Each node knows the leader's clock only within a message's delay. Within that error these two are alike: the answer was written and the agent committed at once, which must be accepted; or the commit came first, and the messages took other times each way. So is an answer that was still in the network.
The old window of 50 ms stays for a first fetch whose node cannot be reached, or has since written 32,768 answers, since no node then has the time. A node can also lose its core between reading the time and writing. A host that is suspended with an answer in hand does not see that it is late.

**Two more windows** date a commit late. A model that compared the promises with the code named them; see XA13 in [contradictions](contradictions.md).
- **The measure of the leader's clock, up to 20 ms.** A node's way to the leader took 30 ms for a minute, and the way back 1 ms. A fetch at another node, sent 1 ms after the commit, then let a stale write pass in 30 runs of 30, and a blind one too.
  The node cannot tell which way is slow, and stays up to `MaxDatingError` above the safe bound. Always taking the safe bound would close this, and reject a quick, honest agent where the way back is the slow one.
  The roll call has closed it for fetches, unless the way to their node is the slow one. It stays for siblings.
- **Joined packets, until the next poll.** The kernel keeps only the last one's time. Between two polls these are alike: an agent has its answer and sends a commit in two packets; or the first packet came before the answer. The first must be accepted, since a quick agent does that every time. An idle node polls at least every 25 ms.

**Narrowed a sixth time.** A node trusted that stamp for 100 ms, though after a longer gap than usual it knows that it did not look. It now does so for 30 ms. Past that, several packets count as having come when the gap began.
An earlier try had stopped because such a span must count as vague, or rule 12 would excuse a commit that is not parallel. The socket now says when a date is early. [The figures](../forgetting.md#joined-packets) are with the rule.

**Cost.** See [dating](../dating.md#what-it-costs).

**Test.** `TestRequestsThatOvertakeACommitOnItsWayToTheLeaderAreLaterThanIt` and `TestCommitThatArrivesWhileAnotherRequestIsBeingStoredIsEarlierThanThat` in `internal/node` show the fixes, as do `TestFetchThatIsAnsweredJustAfterACommitArrivedDoesNothingForIt` and `TestFetchHelpsACommitAtAnotherNodeOnlyIfItWasWrittenFirst`. `TestFetchThatIsAnsweredWithinTheClocksErrorOfACommitsArrivalDoesNothingForIt` shows what is left.
`witness_test.go` and `TestFetchAfterACommitsFirstByteDoesNothingForItThoughTheWayToTheLeaderHasLongBeenSlow` there show the fourth fix. `TestFetchThatIsRecordedAgainAndWrittenAfterARollCallPermitsNothing` and `TestJoinedPacketsAreDatedByThePollThatSawTheFirst` show the fifth. `TestPacketsThatCameBeforeOneLookAreDatedByTheFirstOfThem` in `internal/net/socket` and `TestCommitThatIsDatedEarlyIsNotTakenForParallel` show the sixth. The simulation allowed 100 ms for joined packets, and now allows 30.
