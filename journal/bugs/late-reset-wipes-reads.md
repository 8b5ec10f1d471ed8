# late-reset-wipes-reads

Status: fixed.

**Found by** the independent review of the design, by a model.

**How it showed.** A reset waited in a paused node, and then ended the reads of the next agent, whose stale plan passed 8 times of 8.

**Cause.** A reset was not dated, and ended every read up to its own position.

**Fix.** It is dated like a commit, and ends only the reads from before its earliest possible arrival. Later ones go on counting and permit no write. The script now gets 409, 6 times of 6.

**Tried, or not built.** The first version took that position from the reads that pruning dropped. Replicas prune at their own pace, and the model test found two that disagreed. A session now stores its last change.

**Siblings.** A pruned session drops its reads, so it stays pruned if it has read since the reset arrived.

**Cost.** After a stall, the next agent may be rejected once for a read of the earlier one.

**Test.** `TestResetEndsNoReadThatWasMadeAfterItArrived` and `TestResetDoesNotExcuseReadsThatWereDroppedAfterItArrived` in `internal/node`.
