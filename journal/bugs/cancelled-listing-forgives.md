# cancelled-listing-forgives

Status: fixed.

**Found by** the independent test of the fixes to listings, cancellations and charsets, by a model.

**How it showed.** An MCP `list` was cancelled after eight more pages or shallow listings of its folder. It still replaced the stale listing, and the stale write was accepted.

**Cause.** When two records are merged, only the later one's call can still be cancelled. That is sound for a shard, since the later fetch would have replaced all that the earlier did. A later page need not.

**Fix.** A merged listing is undone by any notice of its session. Treating the earlier call as cancelled at once would have kept every listing of over eight pages from replacing anything.

**Cost.** After a listing of over eight pages, any cancellation may cause one needless rejection.

**Test.** `TestAListingCanBeCancelledAfterItsRecordWasMerged` in `internal/core/session`.
