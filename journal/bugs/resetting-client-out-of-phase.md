# resetting-client-out-of-phase

Status: fixed.

**Found by** the independent test of the clients and connectors, by a model.

**How it showed.** A client read each answer whole and closed with a reset. It read two shards, and a teammate changed one of them once. The rejections then named one and the other in turn, 20 times of 20. A shard that changed between attempts did the same by itself, for 3 agents of 3.

**Cause.** After a fetch had been taken back for a reset, only the next one was spared, and only if it had the same version. So each shard's fetches stood at every second attempt.

**Fix.** Once a commit has been rejected with a fetch that was taken back for a reset, every fetch of that shard or listing is spared until a commit is accepted. The marks only grow between two accepts, so each subject costs at most one rejection. If a spared fetch is reset too, that is the client's habit, and all its fetches are spared while that [lasts](two-drops-end-take-backs.md). The script now passes at the second attempt.

**Not built.** Three simpler rules were thought through.
- Spare a fetch only if the one before was reset too. An agent that reads two shards on one connection, the rejected one first, has a different last answer each time, and never gets through.
- Believe in the habit once the connection of a commit has been reset as well. A pool that resets only idle connections never shows that.
- Ignore all of a session's resets after one such rejection. Then one real drop spares the next drop of any other shard.

**What it leaves.** A client that drops a shard's answer, is rejected, and drops it again sends the same packets as one that reads it twice and resets twice. The second must get through, so the first does. That is part of [kb9-lost-answer](kb9-lost-answer.md). The bound is for an agent that commits again after it has read again. One that has another commit accepted in between, each time, starts afresh.

**Cost.** A client that always resets loses its first commit. In scope `commit` that is one for each that it gets through.

**Tests.** `TestClientThatResetsGetsThroughWithShardsThatItFirstReadAtDifferentTimes` and `TestClientThatResetsGetsThroughOnAShardThatKeepsChanging` in `internal/server/httpapi`. `TestResetsCostAtMostOneRejectionForEachShard` in `internal/core/session` draws the patterns of resets.

**Since then.** That fix let dropped answers through too, and has gone with its tests. Under [proof by close](../delivery.md) a client gets through if it closes in good order when it is asked to. One that never does is rejected on purpose.
