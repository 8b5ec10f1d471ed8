# One session's read sets fill a small log, and a healthy cluster answers 503

Status: fixed.

**Found by** the script of [KB1](kb1-move-behind-cut.md), which could no longer write its 1,500 shards. That was first put down to a busy machine. But it stopped at shard 1,077 there, and at 1,081 on idle cores.

**How it showed.** With `--log-budget 2MiB`, one session created shards of 500 bytes. After about 1,070 the node reported `log_full`, and refused every request for seconds. `d6c2ca4` took 3,000.

**Cause.** A commit's record has its session's read set, so each of those commits took kilobytes of the log. Two things took it that positions are small.
Replicas hurried their checkpoints by the count of positions, at 512 bytes each. And the log could be cut only at a point every second or every 16 MiB, whatever its budget.

**Fix.** A cycle of checkpoints also ends once a node has applied half the budget in bytes, and there is a point to cut at for each eighth of the budget. The first alone got the script to shard 1,434.
The default budget has the same points as before.

A node that does not hold the busy session still goes by positions, or by its 10 s. So a larger cluster needs a budget for 10 s of its log, which the default is up to 100 MB a second.

**Test.** `TestAGrowingReadSetDoesNotFillTheLog`, which fails with no fix and with only the first. The script passes unchanged.
