# existing-shard-stales-its-refusal

Status: fixed.

**Found by** the independent test of the fixes to refusals and names, by a model.

**How it showed.** A commit got `stale_read` for a refused create, though no shard had been deleted. That took twelve joined children who were refused one changing shard, or 1,100 refused shards that then changed. No release had it.

**Cause.** A read of a shard's existence has the refused request in its answer, so records that were merged seemed to disagree. And each such question was charged like a part's, of which a commit asks 1,024.

**Fix.** Records are compared without the request. A merged one has none, and so counts for a repeated request too.
Existence is looked up without the content, and is charged only once a commit has spent 500 ms on such questions. With no bound, 10,000 shards on other nodes could outlast every request, and the answer would never name one to fetch.

**Cost.** None.

**Test.** `TestMergedRefusalsStayCurrentWhileTheirShardExists` and `TestManyRefusedCreatesStayCurrentWhileTheirShardsExist`.
