# slow-headers-503

Status: fixed.

**Found by** the independent test under strain, by a model.

**How it showed.** On an idle cluster, a request whose headers took 4.5 s to arrive got 503 about one time in three.

**Cause.** The deadline was set once the headers had been read, but was counted from their first byte, so it had already passed. Only a request with a body had its clock started again.

**Fix.** The deadline is counted from the end of the headers. A commit's arrival is still its first byte. `?wait` counts from the end of the headers too.

**Siblings.** A large upload asked for its memory under the deadline of its headers (chunked-upload-reserves-limit).

**Cost.** One more look at the clock for each request. Not measured.

**Test.** `TestSlowHeadersDoNotUseUpARequestsTime` in `internal/server/httpapi`.
