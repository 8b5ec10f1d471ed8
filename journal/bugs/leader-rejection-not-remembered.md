# leader-rejection-not-remembered

Status: fixed.

**Found by** the independent check of a record under faults, by a model.

**How it showed.** With a node down, a take at a follower got `stale_read`. The agent fetched the shard that was named, and got the same rejection again, in 1 or 2 tries of 100. No released build had this.

**Cause.** The follower had not seen the write, and judged `nothing_to_take`, which a session does not remember as a rejection. The leader turned that into `stale_read`, and kept the flag. `out_of_bounds` took the same path.

**Fix.** In version 8 a gateway does not let the leader reject in place of those two verdicts. The leader sends the commit back, and the gateway rejects it.
To set the flag when the ruling is applied would change what a stored log means.

**Cost.** Such a commit takes one more round at the leader.

**Test.** `TestOneFetchMendsAnEmptyTakeThatOnlyTheLeaderFindsStale` in `internal/node` failed before. The finder's script now shows 0 of 1,600.
