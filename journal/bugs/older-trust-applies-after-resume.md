# older-trust-applies-after-resume

Status: fixed.

**Found by** an independent test, by a model.

**How it showed.** A wide trust had been followed by a narrow one. After a restore, the narrow one was resumed first, and JWTs then had the wide one's rights.

**Cause.** The latest trust was taken to be the last in the table, but the table lists suspended tokens after the others.

**Fix.** Trusts are ordered by when they were issued, and each is dated after all earlier ones.

**Tests.** `TestTheLatestTrustAppliesInWhateverOrderTheyAreResumed` in `internal/server/access`.
