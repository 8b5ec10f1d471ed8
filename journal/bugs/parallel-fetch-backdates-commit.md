# parallel-fetch-backdates-commit

Status: open.

**Found by** the simulation: seed 554 at `cbef87f3`, with no fault.

**How it shows.** A session fetches one shard at two nodes, and commits once the second fetch is answered. The first is answered 7 ms later. The rejection, which had other grounds too, names the read that the second had replaced.

**Cause.** A commit that came before the answer of a replacing fetch is [judged from before that fetch](kb8-first-byte-window.md). So it also loses the help of any later fetch that its agent did have.

**What is left to try.** Have `dateByAnswer` and `dateByRenewal` set aside only the unanswered fetch. No fix has been attempted.

**The checker is looser for it.** The seed is one that CI runs, so `countedBeforeOpenFetch` excuses this shape. Delete it with the fix. A second reader, a model, found that it cannot hide a wrong accept, and narrowed it to fetches that were answered.

**Test.** None shows the bug itself. The seed does so at `18a80ae8` too.
