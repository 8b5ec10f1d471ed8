# rm-of-lost-shard-never-passes

Status: fixed.

**Found by** the independent test of the operator's tools, by a model.

**How it showed.** Two of six nodes were lost with the only copies of some bodies. The operator gave up their versions, and ran the `rm` that the status and the log ask for. It hung for 25 s and failed, every time, so the removals never ended: 4 runs of 4.

**Cause.** `rm` needs the content for the trash, and did without it only once every node in the map had denied having it. A node that is down denies nothing. Repair, which writes the advice, had another rule.

**Fix.** Both use repair's rule: a node counts only if it may have the partition's bodies, and not once it is down and given up. While such a node is still awaited, the write is refused after two seconds, and the message names the node and the ways out.

**Siblings.** `revert` and `sync` fetch for the trash by the same code. `revert` has no `--no-trash`, and passes after `give-up-versions` or such an `rm`. A damaged body no longer waits for a node that never held it.

**Tests.** `TestALostShardIsDeletedOnceItsLastHolderIsGivenUp` in `internal/node`. `TestNoBodyIsTakenForLostWhileANodeIsDown` still holds.
