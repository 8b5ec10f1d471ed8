# merged-input-seems-changed

Status: fixed.

**Found by** running `outdated` on real nodes after two sessions had merged into a log.

**How it shows.** A session merges a line into a declared shard, and then writes a plan. `outdated` names the plan at once, and `why --commit` says that the log has changed since the commit, at a version that came before it.

**Cause.** An input counted as changed if its shard was not at the version that had been read. A read of a declared shard can be current at a later version, so that no longer meant "since the commit".

**Fix.** The change must come after the commit. One that was accepted only in observe mode still shows its stale reads.

**Test.** `TestAMergeBeforeACommitDoesNotOutdateIt` in `cmd/readgate` failed before.
