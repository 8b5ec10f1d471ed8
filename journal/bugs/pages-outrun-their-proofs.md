# pages-outrun-their-proofs

Status: fixed.

**Found by** the simulation, in seed 82 at 0c4d582, which has no faults.

**How it showed.** An agent was rejected for a stale listing. It listed the folder again, in 19 pages within 25 ms, and was rejected for the old listing again. A client that always pages so fast would never get through.

**Cause.** A page that replaces a stale listing needs proof, and a close counts as one only after 10 ms. So more than eight pages were recorded before the first was settled.
A subject had room for eight records, and a page that has been merged replaces nothing.

**Fix.** A listing has room for 256 records while an earlier page that would replace something is unsettled. The next read after that merges them down to eight.
Holding each page until the one before is proved would need no room, but would add 10 ms to each, and a look at other nodes.

**Tests.** `TestPagesReplaceAListingThoughTheirProofsLag` and `TestPagesThatAreNeverProvedAreBounded` in `internal/core/session`.
