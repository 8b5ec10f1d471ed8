# jwt-expiry-drops-cancellation

Status: fixed.

**Found by** the independent test against the specifications, by a model.

**How it showed.** A cancellation got 503 in an outage, and its node kept it. Its JWT expired before the majority was back. Ten minutes later, or after restarts, the stale plan got 200.

**Cause.** The node asked one question of a token, whether it is in force, and used the answer for another: whose request this is. A kept head that got 401 was dropped.

**Fix.** The two are now apart. When a token is refused, `Identify` still names the session if the token has expired in the last day, is suspended, or ended after the request came. The request is allowed nothing.
But it counts as a first copy, as the start of a stream, as a cancellation and as a sign of life in a quarantine, just as after a 503. So a notice whose token expired just before it was sent is logged before its 401.

**What lost.** Judging a kept head by the time of its arrival mends only that one path.
The first form kept the node's whole table with each kept head, and went by that. A token that had been revoked *before* its notice came to a cut-off node could then cancel calls, which an older test forbids. See [ended-token-forgets-first-copy](ended-token-forgets-first-copy.md).

**Siblings.** [jwt-401-lets-rest-pass](jwt-401-lets-rest-pass.md) and [suspended-agent-commits-after-lift](suspended-agent-commits-after-lift.md). Issued tokens had all of these too.

**Cost.** For a day, whoever has an expired token can cause its holder's sessions a rejection, by cancelling their calls. An expired JWT's signature is checked twice.

**Tests.** `TestACancellationOutlastsItsToken` and `TestRetryIsDatedByACopyThatWasRefusedForItsExpiredToken` in `internal/server/httpapi`, and `TestATokenThatHasEndedStillSaysWhoseItIs` in `internal/server/access`.
