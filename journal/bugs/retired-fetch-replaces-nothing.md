# retired-fetch-replaces-nothing

Status: fixed.

**Found by** the simulation: seed 313 at `b05f550`.

**How it showed.** In scope `commit`, a session fetched a shard again and committed, while a parallel commit of its own was accepted. The rejection was right, but it named the read from before that fetch.

**Cause**, from the session's records in that run. The fetch's proof of delivery had not been logged when the parallel accept retired its record. A receipt that finds no record replaces nothing, so the older read went on counting for the commit in flight.
By reasoning, an edit that rule 12 would let through is then rejected needlessly. No stale commit can be accepted that way.

**Fix.** A receipt finds its fetch among the ended records too, and a commit in flight waits for that proof as for any other. A gateway that asks what its fetch would replace
only after the retirement was told "nothing", and sent no receipt. It now sends one.

**Tests.** `TestAFetchThatIsRetiredBeforeItsProofStillReplaces` in `internal/core/session`. The strict check no longer excuses the case.
