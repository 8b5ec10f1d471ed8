# revert-undoes-namesake-in-new-epoch

Status: fixed.

**Found by** the independent test of the fixes to credentials, by a model.

**How it showed.** `team/task-1` created a shard, its epoch was retired, and a new agent with that name created another. `revert --session team/task-1` deleted both.
Against a node of version 7 it could also say that the session had changed nothing, though that node had looked in one epoch only.

**Cause.** The fix of [revert-misses-sessions-of-an-epoch](revert-misses-sessions-of-an-epoch.md) matched the name in every epoch, and the command took all matches for one agent. Epoch 0 had no spelling of its own.

**Fix.** If the commits are from several epochs, the command changes nothing, and lists the full names. `holder (epoch 0)/name` names the one in epoch 0. `holder/*` names no single agent, and covers all epochs.
A page of changes says that it covers every epoch. `changes --session` and `revert --session` believe a page that does not say so only if the cluster has had no epoch but 0, or if the name has a later epoch in it.

**Not taken.** Choosing the latest epoch would be a guess, and the wrong one for an operator who has retired an epoch to stop a rogue agent.

**Cost.** One more run of the command in those cases.

**Tests.** `TestARevertSparesANamesakeInAnotherEpoch` and `TestARevertDoesNotBelieveANodeThatLooksInOneEpoch` in `cmd/readgate`.
