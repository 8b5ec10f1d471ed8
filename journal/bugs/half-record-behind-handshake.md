# half-record-behind-handshake

Status: fixed.

**Found by** the independent test of the fix of [half-a-head-is-no-first-copy](half-a-head-is-no-first-copy.md), by a model.

**How it showed.** The start of a keyed PUT came in one read with the end of the handshake, or with an earlier request, and its last packet was lost. The stale retry passed, 6 times of 6.

**Cause.** The half record lay in TLS's buffer, and the socket was empty. So the connection was parked as idle.

**Fix.** A connection with half a record is never parked. Its request begins, and waits for the rest like any other.

**Test.** `TestRetryGainsNothingFromHalfARecordThatCameWithWhatWasAheadOfIt` in `internal/server/httpapi`.
