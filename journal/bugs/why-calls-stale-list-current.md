# why-calls-stale-list-current

Status: fixed.

**Found by** the independent test of daily use, by a model.

**How it showed.** `readgate why` said that nothing had changed and that no read would stop a commit. The commit got 409. The dashboard's look-up said the same.

**Cause.** Both used the launchers' question, whether any commit could pass. That had its own copy of the judge's conditions.

**Fix.** Commits and onlookers call one test, `claimOn`. A moved read lets any commit pass, only a merge, or none. `why` and the dashboard show which, and who has changed the shard. Launchers are told as before.

**Siblings.** A log or a budget that had changed within its declaration was called unchanged.

**Test.** `TestWhySaysWhichCommitsADeclaredReadWouldStop` in `cmd/readgate`.
