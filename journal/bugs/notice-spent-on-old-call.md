# notice-spent-on-old-call

Status: fixed.

**Found by** the independent test of the clients and connectors, by a model.

**How it showed.** A session had once read a shard with request ID 2. Its client reconnected, sent a keyless write with ID 2, slowly, and cancelled it. The notice got 202, and the write was applied.
A read that was cancelled in that way let a stale write through.

**Cause.** A notice that found a record with its ID took that for its call, and no longer waited for one.

**Fix.** A notice always waits, and is spent only by a call that it stops afterwards. Dating the call from its first byte would have mended this story, but not that of a notice which overtakes its call altogether.

**Cost.** A client that uses an ID again within two minutes of cancelling it loses that one call. `TestCancelledReadReplacesNothingWheneverItsNoticeComes` expected that call to count, and now expects the one after it to.

**Test.** `TestANoticeIsNotSpentOnAnOldCallWithItsID` in `internal/server/httpapi`.
