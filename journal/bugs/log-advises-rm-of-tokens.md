# log-advises-rm-of-tokens

Status: fixed.

**Found by** the independent test of the fixes to access and S3 tools, by a model.

**How it showed.** With every replica of the table of tokens or of the signers damaged, the log advised `readgate rm`, which refuses those shards.

**Cause.** Every shard had the same advice.

**Fix.** For those two, the log says that [a node's file mends them](damaged-tokens-need-restore.md), and that otherwise a backup must be restored.

**Cost.** None.

**Test.** `TestTheLogAdvisesNoDeletionOfADamagedTableOfTokens` in `internal/node`, which failed before.
