# mixed-put-says-key-reused

Status: fixed.

**Found by** the independent test of the fixes to the commands and to S3's dates, by a model.

**How it showed.** During an upgrade from `d6ae0848`, a proxy sent the `put` of a new shard to a node of each build. It was written, but the command said `key_reused` and that nothing was applied, in 4 of 4 runs. No release had the bug.

**Cause.** Only the new node knew [`never-written`](refused-command-applied-later.md), so the two made different digests for one key.

**Fix.** The digest leaves that part of the condition out. Then 0 of 4 failed.

**Test.** `TestACreateIsReplayedAcrossNodesThatIgnoreNeverWritten` in `cmd/readgate`.
