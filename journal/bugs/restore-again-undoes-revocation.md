# restore-again-undoes-revocation

Status: fixed.

**Found by** reading, in an independent test of the commands, and then run in the independent test of the operators' tools, by a model.

**How it showed.** A restore was cut short after it had loaded the tokens. One of them was revoked. The restore was run again, and the token worked.

**Cause and fix** are those of [restore-drops-new-tokens](restore-drops-new-tokens.md): the tokens could be changed before the cluster had opened, and now cannot.

**Test.** `TestTokensCannotChangeUntilARestoreIsOver` in `internal/cli/transfer`.
