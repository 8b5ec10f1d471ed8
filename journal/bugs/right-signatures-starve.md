# right-signatures-starve

Status: fixed.

**Found by** the independent test of the fixes to access and S3 tools, by a model.

**How it showed.** With 5,000 tokens, 200 workers at one address sent the first requests of 10,000 sessions. No signature was wrong, but 705 got 503 after 3.8 s.

**Cause.** A fix of [wrong-signatures-delay-first-request](wrong-signatures-delay-first-request.md) always searched for an address's newest signature first. While that address stayed busy, its oldest got no turn.

**Fix.** The newest goes next only after a search that has found nothing. Otherwise the oldest does. So each wrong signature lets one request overtake, and a flood still waits behind itself.

**What lost.** Serving the newest first for some time after a wrong signature was weighed. One agent with a mistyped token would then starve its fleet.

**Cost.** None is known.

**Test.** `TestRightSignaturesFromABusyAddressAllGetATurn` in `internal/server/access`, which failed before.
