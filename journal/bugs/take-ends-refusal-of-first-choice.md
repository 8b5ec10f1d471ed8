# take-ends-refusal-of-first-choice

Status: fixed.

**Found by** the independent test of parallel calls and connectors, by a model, as a lead.

**How it showed.** A session had been told that `open/a` exists. Its take chose that shard, lost it to a delete, and was accepted with `open/b`. The other way round, a take was rejected for a stale refusal of the very shard that it would have moved.

**Cause.** Refusals' reads were set aside by the writes that a commit had when it looked at its session. A take has none at its first look, and at a later one it has a choice that it may yet give up.

**Fix.** A take keeps its view's reads, and sets them aside afresh for each choice. Its accept ends only those of its last.

**Cost.** None.

**Test.** `TestATakeThatChoosesAgainIsHeldToTheRefusalOfItsFirstChoice`, and `rule01-refusals-of-moved-shards.txt` in `internal/gateway/testdata`.
