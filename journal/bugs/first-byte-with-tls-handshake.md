# first-byte-with-tls-handshake

Status: fixed.

**Found by** an independent test of the fixes in progress, by a model.

**How it showed.** A PUT's first bytes came with the end of the TLS handshake, and the rest a second later. A fetch in between excused it, 6 times of 6.

**Cause.** The handshake took the partial record from the socket, so the request was dated by the read that completed it.

**Fix.** A connection whose handshake ends within a record dates its request there. The script now shows 0 of 6.

**Cost.** None.

**Test.** `TestCommitThatBeginsWithTheEndOfAHandshakeIsDatedByThat` in `internal/server/httpapi`.
