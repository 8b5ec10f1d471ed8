# insert-drops-version-zero

Status: fixed.

**Found by** the independent test of users' everyday tasks, by a model.

**How it showed.** An MCP `insert` with `version: 0` was accepted for a shard that existed, or got `version_needed`.

**Cause.** A version of 0 was dropped as a model's placeholder for every write but a put or a delete. An insert can create a shard, so there it means something.

**Fix.** An insert keeps it.

**Cost.** A model that gives 0 as a placeholder in an insert is rejected.

**Test.** `TestAnInsertObeysVersionZero` in `internal/server/httpapi`.
