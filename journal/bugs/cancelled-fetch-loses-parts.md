# cancelled-fetch-loses-parts

Status: fixed.

**Found by** the test that compared [flat sessions](../flat.md) with the code before them, in its 47th random history. No release has parts.

**How it showed.** An agent reads a part of a shard, and its commit is rejected. It makes a read of the whole shard that replaces nothing, such as a HEAD or a call that was cancelled early.
Its client then cancels a fetch of it after the answer was written.
The part's read should count again. Depending on the session's other reads, it did not, so a commit that rested on the old part could be accepted.

**Cause.** Settling a fetch took its record out of the page, which left an empty record there for a moment. It then made a binary search of that page for the shard's parts.
If the search stopped before the gap, it found none, and the fetch kept nothing to give back. The parts were ended all the same, by a later search.

**Fix.** The search comes before the record is taken out. Nothing else searches a page while it is being edited.

**Test.** `TestACancelledFetchGivesBackThePartsThatItReplaced` in `internal/core/session`.
