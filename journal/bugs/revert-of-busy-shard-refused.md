# revert-of-busy-shard-refused

Status: fixed.

**Found by** the independent test of the fixes to the commands and to S3's dates, by a model.

**How it showed.** A shard had 10,000 versions and five writes a second. Of 60 reverts, 23 passed, against 40 at `338a78ff`. Nothing was lost, and no release had the bug.

**Cause.** To [name the current version](refused-command-applied-later.md), the command fetched the whole history. Any write meanwhile failed its condition.

**Fix.** It asks with `latest=true`, and gets one version. Then 53 passed, against 50. A node of `d6ae0848` still sends them all.

**Test.** `TestRevertFetchesOnlyTheCurrentVersion` in `cmd/readgate`.
