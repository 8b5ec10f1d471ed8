# upgrade-renames-sessions

Status: fixed.

**Found by** an independent test of the commands and the upgrade, by a model.

**How it showed.** On format 5 one node alone had `--session-from address`. After the upgrade every node named sessions so. An agent of another node, which had been named by its Basic user, was now a session that had read nothing, and its stale plan was accepted.
The same happened with no upgrade, when one node of a running cluster was restarted with the flag.

**Cause.** The fix of [join-advice-splits-sessions](join-advice-splits-sessions.md) left the four rules of the naming unstored until somebody chose them, and took any node's flag at any time as that choice. A node without the flag counted as agreeing.

**Fix.** The map says where its naming is from. If the founder chose none, or the cluster is from an earlier format, the first node to start stores its whole naming, with the flags that it lacks as defaults. No node serves agents before that.
From then on every node must have exactly that naming, or it exits and names both. So no node ever serves by other names than its own flags gave. Once an operator has chosen, with `up`, `cluster init` or `cluster set`, nodes need no flags, as before.

**Options that lost.** Storing the defaults at founding would mend only running clusters, and would stop those who give the same flag to every node of a new one.
Comparing only at a node's first start after the upgrade fails under a supervisor, whose restart finds the directory already upgraded. Leaving each node its own naming until an operator chooses brings the earlier bug back.

**Siblings.** A cluster of format 4 takes `--read-scope`, `--turns` and `--key-retention` from any node that has the flag. That is left as it is: format 5 was released so, and format 4's `cluster init` gave those flags to the first node alone.

**Cost.** If the nodes' flags differ at the upgrade, those that disagree with the first to start exit, and they may be the majority. A node that joins a cluster whose naming is still from flags needs the same ones.
The first start of a cluster takes one more change of the map before a node is ready.

**Tests.** Those in `internal/node/naming_test.go`.
The finder's script was adapted to expect an exit. In two upgrades the odd node exited once, and the stale plan got 409; the other two exited once. With the restart, the odd node exited and the plan got 409.
