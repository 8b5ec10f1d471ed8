# broken-bound-forgotten

Status: fixed.

**Found by** the simulation, in seed 229 at 0c4d582. It was a wrong accept.

**How it showed.** A session wrote a budget, and then sent an add to it together with a blind append to a log. That got `out_of_bounds`. Another session refilled the budget.
The first fetched it and committed, and was accepted, though its plan could still rest on the broken bound.

**Cause.** The gateway saved recording the bound if the session had a current whole read of that shard, since that read is stale whenever the bound is.
That holds only while the read counts. The blind append made the commit no decision, so the next fetch must not replace the bound. But it did replace the whole read, which had had an earlier decision.

**Fix.** The bound is recorded whenever any write of its commit is blind.

**Test.** The last case of `internal/gateway/testdata/blind-add.txt`.
