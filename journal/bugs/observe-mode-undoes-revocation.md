# observe-mode-undoes-revocation

Status: fixed.

**Found by** the independent test of access and tokens, by a model.

**How it showed.** In observe mode, a token was revoked while another was issued. Both commands succeeded, and one of the two changes was lost for good.

**Cause.** The table of tokens was changed as an agent would: read, commit, and start again after `stale_read`. Observe mode applies such a commit though it is stale.

**Fix.** The table is written as an operator writes a shard: blindly, on the condition that it is still at the version that was changed. Conditions hold in every mode.
That was the system's only commit that was not blind, so neither observe mode nor turns now apply to any. The session, the reset and the read that each attempt needed are gone.

**Siblings.** Changes of the tokens were counted in `readgate observed`, and took turns on a hot shard. Both ended with the cause.

**Cost.** None: a change takes one round where it took three.

**Test.** `TestObserveModeLosesNoChangeOfTheTokens` in `internal/server/access`.
