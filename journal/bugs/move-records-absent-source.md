# move-records-absent-source

Status: fixed.

**Found by** the independent test of parallel calls and connectors, by a model, as a lead.

**How it showed.** A move from an absent, unread source got `unread_target`, and its session was recorded as knowing that the source exists.

**Cause.** A move's source is also a shard that it deletes, for which that answer means that it exists.

**Fix.** A source gets that answer whether it exists or not, so nothing is recorded of it.

**Cost.** None.

**Test.** `rule01-refusals-of-moved-shards.txt` in `internal/gateway/testdata`.
