# reset-revives-earlier-refusal

Status: fixed.

**Found by** the independent test of the fixes to dropped answers and refusals, by a model.

**How it showed.** A session fetched a shard and got a 422 for it, and its launcher at once reset it. Another session wrote the shard. The next agent's first commit got `stale_read` for that shard in about 3 of 100 tries, with no fault. The fix of [slow-reset-hides-refusal](slow-reset-hides-refusal.md) had caused it.

**Cause.** A gateway first dates a reset roughly and early, and refines that only if the session's view shows a change since. A held refusal was no change. So the reset seemed to have arrived before the refusal, and made it a read.

**Fix.** A view's last change includes the newest held refusal. The state's own last change does not, since no read has changed and older views are still whole.

**Cost.** A commit or a reset that closely follows such a refusal waits for its barrier, as it does after any other read.

**Test.** `TestAResetThatIsDatedByTheViewsLastChangeRevivesNoRefusal`.
