# large-task-blocks-takes

Status: fixed.

**Found by** the independent test of rights, by a model.

**How it showed.** A task of 200 kB, and a quota of 100 kB on the empty folder that workers took into. Every take got 403 `over_quota`, and nothing named the task.

**Cause.** That of [invalid-task-jams-takes](invalid-task-jams-takes.md).

**Fix.** The same, with two additions. One count of the folder serves all the shards that a take tries, since each count waits 20 ms for the one before. And if not even an empty shard would fit, the take is refused at once, and blames no task.
In observe mode a commit that was over a quota had both a refusal and events. It now has only the refusal.

**Cost.** If the folder has a little room, and no task fits, a take tries up to 1,000 before its 403.

**Test.** `TestATakePassesOverATaskThatIsOverAQuota`.
