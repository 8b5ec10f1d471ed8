# kb8-first-byte-window

Status: narrowed, still open.

**Found by** the project's own docs and journal, which stated it as a limit. The independent check of clients' records, by a model, wrote a script for it.

**How it showed.** A fetch that was sent just after a commit's first byte excused it, 11 times of 200.

**Cause.** A barrier that was back within 100 ms stood for the arrival.

**Fix.** The arrival is the kernel's stamp, placed in the order by the leader's clock; see [dating](../dating.md). The script showed 4 of 100 while the gateway took the upper bound of the clocks' difference, and 0 of 100 once it took the lower bound where the two are close.

**Narrowed again.** A position was dated by when it was given out, a round of Raft before any answer can leave. The leader now dates it by when a majority had stored it. Under a light load on a busy machine, 125 of 438 stale commits that were sent before their fetch's answer had come were accepted before that change, and 37 of 429 after it. That is one run of each, side by side. An agent with no rival that reads on one node and commits on the same or another was rejected 0 times in 6,300, on 3 and 6 nodes, idle and loaded.

**What is left.** A fetch that is answered within 50 ms counts as answered when its record was stored, so a commit that arrives between the two gains from it. Closing that takes an event after each write, and an honest agent's commit would then have to wait for it, or be taken for the earlier one. A prototype of that rejected 64 to 87% of a quick agent's commits. Comparing times in place of positions would narrow it to the clocks' measure, but needs the time of every answer in the log or the sent sets, and was not built. A host that is suspended with an answer in hand does not see that it is late. The two smaller windows are in docs/guarantees.md.

**Cost.** See [dating](../dating.md#what-it-costs).

**Test.** `TestRequestsThatOvertakeACommitOnItsWayToTheLeaderAreLaterThanIt` and `TestCommitThatArrivesWhileAnotherRequestIsBeingStoredIsEarlierThanThat` in `internal/node` show the fixes, and `TestFetchThatIsAnsweredJustAfterACommitArrivedDoesNothingForIt` what is left.
