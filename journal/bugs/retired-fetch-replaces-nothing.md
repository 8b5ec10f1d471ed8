# retired-fetch-replaces-nothing

Status: open.

**Found by** the simulation: seed 313 at `b05f550`.

**How it showed.** In scope `commit`, a session fetched a shard again and committed, while a parallel commit of its own was accepted. The rejection was right, but it named the read from before that fetch.

**Cause**, from the session's records in that run. The fetch's proof of delivery had not been logged when the parallel accept retired its record. A receipt that finds no record replaces nothing, so the older read went on counting for the commit in flight.
By reasoning, an edit that rule 12 would let through is then rejected needlessly. No stale commit can be accepted that way.

**Not tried.** Let a receipt find its fetch among the ended records, and have the commit wait for that proof.

**Test.** None that fails for it. The strict check allows an older read to be named only if the commit replaces the whole shard, and that is stale anyway, by a parallel accept in scope `commit`.
