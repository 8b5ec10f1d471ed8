# own-takes-exhaust-part-budget

Status: fixed.

**Found by** the independent test of clients and parts, by a model.

**How it showed.** One agent took lines from a board of 3 MB. Its 180th take got `stale_read` for all its lines, though none had changed, and reading them again did not help.

**Cause.** Each `line=` read was charged a pass over the shard, though an index answers all but the first few. Past the budget, all of a shard's parts count as stale.

**Fix.** Those questions are charged for the first searches and the index, and no more.

**Cost.** A text whose lines average under 12 bytes has no index, and keeps the old charge.

**Test.** `TestManyReadLinesOfALargeBoardStayCurrent`.
