# follower-never-catches-up

Status: fixed.

**Found by** the independent test of the operator's tools, by a model.

**How it showed.** On six nodes with round trips of 50 ms, a continuous backup that had been away for 30 s stored nothing for minutes, while all was up.

**Cause.** A segment was bounded in commits and bytes, and never in time. Its node sends nothing until it has all the versions. The follower left each node after 2 s of silence, and the backlog grew faster than its patience.

**Fix.** A node begins to fetch small versions for 0.4 s, and large ones for as long. It then sends the commits that it has, and says that there are more.

**Not built.** Keeping the patience that last worked would slow the follower's move away from a dead node.

**Test.** `TestASegmentIsCutShortIfItsVersionsAreFarAway` in `internal/node`.
