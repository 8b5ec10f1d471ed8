# parallel-fetch-backdates-commit

Status: open.

**Found by** the simulation: seed 554 at `cbef87f3`, with no fault.

**How it shows.** A session fetches one shard at two nodes, and commits once the second fetch is answered. The first is answered 7 ms later. The rejection, which had other grounds too, names the read that the second had replaced.

**Cause,** inferred from the trace. A commit that came before the answer of a replacing fetch is [judged from before that fetch](kb8-first-byte-window.md). So it also loses the help of any later fetch that its agent did have.

**What is left to try.** Set aside only the unanswered fetch. No fix has been attempted, and the checker still flags it.

**Test.** None. The seed repeats only at that commit.
