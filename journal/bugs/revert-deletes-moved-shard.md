# Reverting a session deletes the only copy of what it had moved

Status: fixed.

**Found by** a test of `revert --session` on a running cluster, with takes and moves.

**How it showed.** A session took `open/t1`, and another agent then filed a new task under that name. The revert left `open/t1` alone, deleted `doing/r1/t1`, and exited with 0. The first task was then in no shard.
The same happened if `--valid` refused the source's old version. That refusal also ended the whole command, on every run, with the advice to run it again.

**Cause.** Each shard was judged and reverted by itself, 32 at a time.

**Fix.** A commit that deletes some shards and writes others is taken for a move. Its sources are brought back first. If one cannot be, all that may have its content is left, through any number of moves.
A version that is not valid is now one more reason to leave a shard. The preview also counts the commits that are undone only in part.

**Options that lost.** To undo each commit whole or not at all would revert nothing of an agent that appends to a shared log in every commit. To mark moves in the record would miss those that a client makes by sending the content.

**What remained.** Swaps, and moves of several commits. See [revert-deletes-s3-moved-shard](revert-deletes-s3-moved-shard.md) and [revert-erases-task-taken-twice](revert-erases-task-taken-twice.md).

**Test.** `TestRevertingAMoveNeverDeletesTheOnlyCopy` in `cmd/readgate`.
