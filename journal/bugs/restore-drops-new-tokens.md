# restore-drops-new-tokens

Status: fixed.

**Found by** the independent test of the commands, by a model.

**How it showed.** A token that was issued after `up --for-restore` and before `restore` was confirmed, and then gone.

**Cause.** A cluster that awaited its backup let every session of the system write. The restore then replaced the table of tokens with the backup's.

**Fix.** Until the cluster opens, the gateway lets only the restore write. A change of the tokens gets the 503 that agents get, which names the restore.

**Siblings.** [restore-again-undoes-revocation](restore-again-undoes-revocation.md) has the same cause. `put`, `rm`, `revert` and `import` were refused already.

**Cost.** No token can be issued or revoked until the restore is over.

**Test.** `TestTokensCannotChangeUntilARestoreIsOver` in `internal/cli/transfer`.
