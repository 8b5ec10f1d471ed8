# admin-reset-misses-session

Status: fixed.

**Found by** a model that tried the product as a platform team would.

**How it showed.** `readgate why` named `planners/bob`. An admin sent `DELETE /v1/session` for that name, and got 204. The session was still rejected.

**Cause.** Every token names its own holder's sessions, so that reset `oncall/planners/bob`. No route could reset another holder's session, and a reset of an unused name must succeed, since launchers send one before a task.

**Fix.** `readgate session reset` takes an operator's name for a session, and fails if that has no reads. An admin's reset, fork or join on the launchers' routes gets 400 if a name in it has no reads under the admin's holder, and must mean another's session:
it is the full name of one that has reads, or the bare name of one that is stale or pruned.

**What lost.** To reset the other holder's session on that route is a guess, and a wrong reset lets a stale plan pass.

**What is left.** A bare name is looked for only while there are at most 16 other holders, since each takes a round.

**Tests.** `TestAnAdminResetsAnotherHoldersSession` in `cmd/readgate`.
