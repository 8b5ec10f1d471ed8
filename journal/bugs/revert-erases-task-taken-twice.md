# revert-erases-task-taken-twice

Status: fixed.

**Found by** the independent test of backups and undo, by a model.

**How it showed.** A task was taken, given back and taken again, and its first version was not valid under a later `--valid`. The revert deleted the task's new name, and could not bring back the old one.

**Cause.** The two names were each other's sources, so neither could go first. The command then sent both side by side, and only the write found out that one was refused.

**Fix.** Shards that depend on each other go back in one conditional commit, or not at all. The preview now checks `--valid` too. That also closes the swap that [revert-deletes-moved-shard](revert-deletes-moved-shard.md) left open.

**An option that lost.** To bring back deleted shards first and delete last would mend this case, but not a swap of two shards that both exist.

**Cost.** Linked groups go back one after another. A group over 1,000 writes or 16 MiB stays, and the command exits with 1. A node of the earlier build refuses the list of steps, and the command tries the next node.

**Test.** `TestARevertKeepsATaskThatWasTakenTwice` and `TestSwappedShardsGoBackInOneCommitOrStay` in `cmd/readgate`.
