# session-keeps-every-id

Status: fixed.

**Found by** the independent reading of the code, by a model.

**How it showed.** A session wrote 16 reports of 1 MB that were full of ids. Two of five nodes then gave 503 to its commits, and to its reset.

**Cause.** What a session keeps of a declared shard was limited to 512 entries, but had every mention of an id in each.

**Fix.** It keeps each id once, and at most 32 KiB for a shard. Past that the shard is judged by its version. The script now gets 200 at all five nodes.

**Tried, or not built.** There is no bound on the sum over all of a session's shards but `--max-reads`. A session that fills thousands of declared lists was not tried.

**Test.** `TestWhatASessionKeepsOfAnEntryIsBoundedInBytes` in `internal/gateway/merge`.
