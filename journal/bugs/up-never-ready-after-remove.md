# up-never-ready-after-remove

Status: fixed.

**Found by** the independent test of the commands, by a model.

**How it showed.** With `--tokens required`, `up` waited for ever for a node that had been removed, and wrote no `cluster.json`.

**Cause.** A removed node ran on and was never ready. `up` learned of its removal from `/v1/cluster`, for which it has no token.

**Fix.** A removed node now exits (see [kb25-removed-node-key](kb25-removed-node-key.md)), and `up` already goes on without a node that cannot start. So its request for the status is gone.

**Tests.** `TestUpComesBackWithoutARemovedNodeThoughTokensAreRequired` in `cmd/readgate`. It was written after removed nodes had begun to exit, and passed at once.
