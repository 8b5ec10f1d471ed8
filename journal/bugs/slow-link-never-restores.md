# slow-link-never-restores

Status: fixed.

**Found by** the independent test of the operator's tools, by a model.

**How it showed.** A restore of 40 MB over a steady link of 400 kB/s failed after 60 s with `too_slow`, and loaded nothing. A second run did the same.

**Cause.** The command sends eight batches of 4 MiB at once, and a node gave every request a minute. All eight shared the link, and ran out of time together.

**Fix.** An operator's upload ends only if its bytes stop for 4 s. And a batch that was refused is sent again alone.

**What failed.** I first only lifted the minute. Its test passed and the tester's script did not: the node has room for few such uploads of one caller, and the refused ones took the link from the rest until they ran out of attempts.
Sending one batch at a time alone would only have moved the limit, to about 100 kB/s.

**Siblings.** `import` and `put` use the same routes. A backup's download was already timed by its progress.

**Cost.** An operator's slow upload holds its buffer for longer. It is charged to the node's budget as before.

**Tests.** `TestAnOperatorsUploadTakesAsLongAsItNeeds` in `internal/server/httpapi`, and `TestABatchThatWasRefusedIsSentAgainAlone` in `internal/cli/transfer`. Both failed before.
