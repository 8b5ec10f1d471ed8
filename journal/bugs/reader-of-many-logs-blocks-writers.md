# reader-of-many-logs-blocks-writers

Status: fixed.

**Found by** the independent reading of the code, by a model.

**How it showed.** A lead had read 300 busy declared logs. Each try of its commit got 503, and the writers of 16 logs were held for 3.8 s and got 503 too.

**Cause.** A convoy and a ticket hold 16 shards. The commit compared all 300, lost its race on others, and renewed a ticket that could not help it, until its deadline.

**Fix.** After four comparisons of over 16 shards, those are judged by their versions. The lead gets 409 at once, and the slowest append took 0.1 s on two cores.

**Tried, or not built.** Keeping the comparisons would shorten each try, but with 300 writes a second some log moves in every round. To accept such a commit, the leader would have to know that an append leaves a read current. Readers of parts of many busy shards, and commits that append to many, were not tried.

**Cost.** While that many logs stay that busy, their reader is rejected, as it would be if they were not declared.

**Test.** `TestAReaderOfManyBusyLogsIsAnsweredAndBlocksNoWriter` in `internal/node`.
