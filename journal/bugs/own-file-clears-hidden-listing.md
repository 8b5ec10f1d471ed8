# own-file-clears-hidden-listing

Status: fixed.

**Found by** the independent test of the fixes to streams and tools, by a model.

**How it showed.** Under `--behind-http-proxy`, a session with a stale listing ran an `aws s3 sync` that printed nothing, and then fetched its own file from that folder. Its next commit was accepted.

**Cause.** [The listing of such a transfer](tool-run-misjudged.md) counts as shown once the session fetches something new from the folder. Any version since the old listing was taken for new. So the session's own write passed, and so did a rewrite of a shard that it had listed.

**Fix.** The shard's history must show that it was absent from the old listing, and that only other sessions have written it since. The download of one new shard still stands for the whole listing, which belongs to [unshown-read-replaces](unshown-read-replaces.md).

**Cost.** There is one look-up for each such fetch. A history does not say whether the oldest of several versions was the first, so a new shard that has already been rewritten does not count. The agent must then list the folder with `aws s3 ls`.

**Test.** `TestAFetchOfAKnownNameDoesNotShowATransfersListing` in `internal/server/httpapi`.
