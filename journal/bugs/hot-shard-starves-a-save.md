# hot-shard-starves-a-save

Status: fixed.

**Found by** the independent test of daily use, by a model.

**How it showed.** From 100 ms away, a save of a log with 100 lines a second had not arrived after 20 s, and the lag did not show it.

**Cause.** The shard had to stay still from sync's fetch to its commit.

**Fix.** The node merges the save with what has come since, by the same merge, and tries for up to 2 s. A file that is left for the next pass counts in the lag, and is named after 2 s.

**Siblings.** A node of release 9 does not merge, so there only the warning helps.

**Test.** `TestASaveReachesAShardThatNeverRests`, in `internal/cli/mirror`.
