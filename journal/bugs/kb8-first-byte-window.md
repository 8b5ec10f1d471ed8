# kb8-first-byte-window

Status: narrowed, still open.

**Found by** the project's own docs and journal, which stated it as a limit. The independent check of clients' records, by a model, wrote a script for it.

**How it showed.** A fetch that was sent just after a commit's first byte excused it, 11 times of 200.

**Cause.** A barrier that was back within 100 ms stood for the arrival.

**Fix.** The arrival is the kernel's stamp, placed in the order by the leader's clock; see [dating](../dating.md). The script showed 4 of 100 while the gateway took the upper bound of the clocks' difference, and 0 of 100 once it took the lower bound where the two are close.

**What is left.** A fetch that is answered within 50 ms counts as answered at its record, so a commit that arrives between the two gains from it. Closing that takes an event after each write, and an honest agent's commit would then have to wait for it, or be taken for the earlier one. A prototype of that rejected 64 to 87% of a quick agent's commits. The two smaller windows are in docs/guarantees.md.

**Cost.** See [dating](../dating.md#what-it-costs).

**Test.** `TestRequestsThatOvertakeACommitOnItsWayToTheLeaderAreLaterThanIt` in `internal/node` shows the fix, and `TestFetchThatIsAnsweredJustAfterACommitArrivedDoesNothingForIt` what is left.
