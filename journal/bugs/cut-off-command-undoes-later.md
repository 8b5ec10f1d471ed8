# cut-off-command-undoes-later

Status: fixed.

**Found by** the independent test of the operator's tools behind network cuts, by a model.

**How it showed.** A node's port dropped an operator's packets for 3 s, so a command hung in `connect`. The operator went on at another node. When the cut healed, the first command landed with exit 0.
A `session reset` wiped the next agent's reads, whose stale commit then got 200. An `import --force`, a `cluster set` and a `cluster drain` each undid their successors.

**Cause.** [A command's age](../overtaken-commands.md) was written before its connection was made, so a first request always said 0. A later request's age lacked the time for which the network held it. And a reset did not go by its command's age at all.

**Fix.** A reset ends no read from after its command's date. That date now comes from [a stamp](command-through-balancer-undoes-later.md).

**Failed attempt.** The age was first written once there was a connection, and a node kept the earliest date that each command had shown it. A relay that accepts at once still hid a whole cut, as did a cut just after the handshake.

**Tests.** `TestACommandWhoseChangeAProxyHasHeldUndoesNoLaterOne` and `TestAResetEndsNoReadFromAfterItsCommandBegan`.
