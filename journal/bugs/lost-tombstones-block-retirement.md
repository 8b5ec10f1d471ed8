# lost-tombstones-block-retirement

Status: fixed.

**Found by** the independent test of the operator's tools and stores, by a model.

**How it showed.** With the only copy of one partition's tombstones damaged, `epoch retire`, `token revoke` and `token issue` got 503 for ever. Retiring the epoch is the documented remedy for that loss.

**Cause.** The table of tokens is written by a commit of a system session, whose name and key were looked up like any other's. They fell in the hole.

**Fix.** Replicas look up no tombstone for that session. It never reads, so pruning takes nothing from it. Each of its writes is conditional on the table's version, so none can be applied twice. Nothing that is stored or sent changes.

**Siblings.** The operators' other commands have keys that must not run twice, so they still wait for the retirement. So does a backup, which would otherwise lack used keys.

**Cost.** One comparison in a lookup of a name.

**Test.** `TestTheTableOfTokensIsWrittenWithoutTombstones` in `internal/node`.
