# observed-append-breaks-json

Status: fixed.

**Found by** the independent test of reads, by a model.

**How it showed.** In observe mode a blind append broke a JSON document, and the answer said that enforcement would have accepted it.

**Cause.** The check was skipped in observe mode, as if it were one of reads. A convoy had its own list of such checks, and did not skip it.

**Fix.** Both call `judgeResult`, which looks at what a write leaves in its shard and knows no mode.

**Cost.** An observed agent gets the 422 that it would get under enforcement.

**Test.** The end of `internal/gateway/testdata/observe-mode.txt`.
