# cut-off-command-undoes-later

Status: fixed.

**Found by** the independent test of the operator's tools behind network cuts, by a model.

**How it showed.** A node's port dropped an operator's packets for 3 s, so a command hung in `connect`. The operator went on at another node. When the cut healed, the first command landed with exit 0.
A `session reset` wiped the next agent's reads, whose stale commit then got 200. An `import --force`, a `cluster set` and a `cluster drain` each undid their successors.

**Cause.** [A command's age](../overtaken-commands.md) was written before its connection was made, so a first request always said 0. A later request's age lacked the time for which the network held it. And a reset did not go by its command's age at all.

**Fix.** The age is written once there is a connection. A node keeps the earliest date that each command has shown it. A reset ends no read from after that date.

**What is left.** A cut that begins between the handshake and the first request still hides its length, as it does [for an agent](commit-delayed-in-network.md). So does one before a command's first request at another node behind a balancer.
A harmless first request whose answer has a log time would close both. It was not built, since it costs each command a round trip.

**Tests.** `TestACommandsAgeIncludesTheWaitForItsConnection`, `TestARequestThatTheNetworkHasHeldIsAsOldAsItsCommandsFirst` and `TestAResetEndsNoReadFromAfterItsCommandBegan`.
