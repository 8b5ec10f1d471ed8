# feed-page-with-gap-replaces

Status: fixed.

**Found by** the independent test of the new reads, by a model.

**How it showed.** An agent's page of `claims/` was empty. Another claimed a task. The first asked again with `since=now&wait=1`, or with the `current` of its rejection, saw an empty page, and its own claim was accepted.

**Cause.** Each page that reached the present was a fetch of the feed, whatever its `since`. But a page shows only what follows that.

**Fix.** A page replaces only the reads that it continues. One that stops short moves them on as far as it goes, so a run of pages needs no other memory.
The gateway closes a gap in which no other session wrote. If the record has lost the gap, a page replaces the read under rule 4, since nothing else could. The rejection now says which `since` to send.

**Two suspicions of that test went with it.** A long poll that spanned a reset was recorded against the next agent: it now ends with an empty page that has `"more": true`.
And a commit's check of a quiet feed gave up after half a second, which 3,000 commits a second were enough for. It now goes on until the request's deadline, and the node keeps its progress for the retry. That one has no test.

**Cost.** A session's page asks one of its replicas first. A page with a gap searches the record for up to half a second. The read's event and the stake have a new group, in version 8.

**Test.** `rule01-the-feed-is-a-read.txt` in the gateway's scripts. Its `fay` had this bug as its expected answer.
