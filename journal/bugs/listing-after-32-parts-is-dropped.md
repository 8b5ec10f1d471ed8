# listing-after-32-parts-is-dropped

Status: fixed.

**Found by** the independent test of the fixes to retries, by a model.

**How it showed.** A whole fetch replaced exactly 32 unchanged parts. The agent then sent a plan from a stale listing to a paused node, listed again, and its retry was accepted.

**Cause.** The list that came with the fix of [whole-fetch-forgives-part](whole-fetch-forgives-part.md) had no case for a listing once it was full.

**Fix.** A full list leaves out a read only if another stands for it: a read of a whole shard that rejects every commit, or an earlier one of the same folder. Two of one search become one that no answer fits.

**Cost.** The list can have an entry for each folder and search that its session has a read of.

**Test.** `TestUnchangedPartsHideNoStaleListingWhileANodeIsSilent` in `internal/node`.
