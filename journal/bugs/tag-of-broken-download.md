# tag-of-broken-download

Status: fixed.

**Found by** a model that tried troubles which users of other systems have reported.

**How it showed.** curl with `--etag-save` timed out in a download of 3 MB, and kept the tag. With `--etag-compare` it then got 304, and its PUT of the partial file was accepted.
A tag from a HEAD, or the `current` of a rejection, did the same.

**Cause.** A 304 counted as a fetch, because the client's tag was taken as proof that it had the content.

**Fix.** A conditional read first asks whether its session has a counted fetch or write of that version, as a diff does. If not, or if that cannot be learnt, it gets 200 and the content.
Counting every 304 like a HEAD would have needed no question. But an agent that has fetched both the old and the new version would then be rejected for ever, since its client never fetches the new one again.

**Siblings.** `If-None-Match: *` and a conditional HEAD follow the same rule.

**Cost.** A conditional read takes a barrier, a view of its session, and mostly a question to the leader. On an idle cluster of three nodes a 304 took 2.8 ms in place of 1.2, and a plain GET of 15 KB 1.3 ms as before (medians of 500).
In scope `commit`, and after a reset, the first conditional read gets the content again.

**Tests.** `TestNotModifiedGoesOnlyToASessionThatWasSentTheVersion` and `TestTagOfABrokenDownloadGetsTheBodyAgain` in `internal/server/httpapi`.
