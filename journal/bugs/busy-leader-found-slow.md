# busy-leader-found-slow

Status: fixed.

**Found by** the workload `fleet` on [twelve servers](../twelve-servers.md).

**How it showed.** A leader with idle cores was found slow and handed over, and so did each heir within 4 s.

**Cause.** Ticks that it lost to its own long steps counted as stops. The steps grew with its delay, since a pack was searched once for each write since the gateway's check.

**Fix.** Ticks are counted apart from the steps, a pack's check has a bounded cost, and an heir that is as late as its predecessor keeps the lead. [The entry](../cold-leader.md) has the figures.

**Test.** `TestLongStepsMakeANodeSlowOnlyIfTheyHoldUpItsHeartbeats` in `internal/consensus` failed before.
