# restart-forgets-first-copy

Status: open.

**Found by** the independent test of the fixes to retries and lost answers, by a model.

**How it showed.** An agent sent a stale plan to a paused node, and fetched. The node was killed and restarted. The retry was accepted, 3 times of 3.

**Cause.** The new process answers the roll call, so the [forgiven read](../roll-call.md#widened) does not count. But it cannot know what came before it started.

**Not built.** No fix has been attempted. A node could count as missing for any forgiven read from before its start. It would have to place that start in the log, and each restart would cost such agents a rejection.

**Test.** `TestForgivenReadCountsThoughTheSilentNodeHasRestarted` in `internal/node`.
