# nginx-hides-429-from-import

Status: fixed.

**Found by** the independent test of the fixes to the operator's tools and the proxies, by a model.

**How it showed.** An import of 60 MB over 3.2 Mbit/s, through the shipped nginx to nodes with little memory, failed with "No node answered".

**Cause.** Two of my fixes met. [One](mcp-repeat-told-did-nothing.md) has nginx turn an operator's 429 into a 503, and [the other](slow-link-never-restores.md) sent a batch alone only after a 429.

**Fix.** A batch is sent again alone after any refusal that may pass. It keeps the link until it is taken or has run out of attempts, so a lost cluster is reported as soon as before.

**Siblings.** A 408 was never retried, so 4 s without a byte ended a whole restore. It is now.

**Cost.** After a failover the batches that were in flight go one at a time, a second apart.

**Test.** `TestABatchThatWasRefusedIsSentAgainAlone` in `internal/cli/transfer`, which failed before for 503 and 408.
