# held-fetch-replaces-nothing

Status: fixed.

**Found by** the simulation, with its faults turned off so that every run is checked strictly: one seed of the first 200. It has not been shown on real processes.

**How it showed.** An agent was rejected at one node, and at once fetched the hot shard again at another, which held that fetch for 0.6 s. Its next commit was rejected for the read that the fetch should have replaced.
No fault was needed, and nothing was wrongly accepted.

**Cause.** A fetch replaces only what was decided before it arrived (rule 4). The second node had no other request during the hold, so it learned only afterwards where the order had stood.
The leader thins a long stretch of its timeline to a 32nd of its age, and that put the arrival before the rejection. With the thinning turned off, the same seed passed.

**Fix.** Once a fetch has been held for 5 ms, its node sends the leader an empty operation. The answer brings that part of the timeline while it is still exact.

**Not built.** Sending every mark would make the answer to a long idle node hundreds of kilobytes. Asking before every fetch of a hot shard would cost those that are not held.

**Siblings.** A commit asks for a barrier before it waits, and listings are not held for turns. A fetch that waits for a leader or for admission is still dated afterwards, which takes a fault or overload.

**Cost.** A timer for each fetch of a hot shard, and an empty operation for each that is held. Neither was measured.

**Test.** `TestFetchThatAnIdleNodeHoldsReplacesWhatWasRejectedJustBefore` in `internal/node`. It failed 5 times of 5 without the fix.
