# identical-entries-shift

Status: fixed.

**Found by** the independent test of daily use, by a model.

**How it showed.** In `[1000, 1200, 1000, 900]` Ann changed February and Bob January. Her amount landed in March.

**Cause.** The nth of some identical entries was paired with the nth in the other text. With the first one changed, the second seemed to have moved up.

**Fix.** Only entries that each text has once are paired by their text. Identical ones are paired through a paired neighbour, or not at all. [The design](../audited-merges.md) has the whole change.

**Tried, or not built.** The property test then found a rota in which `ann, free` became `free, cy`. That reads just as well as a removal and an addition, so a PUT that overwrites a bare value is refused if that has shifted from both ends.

**Cost.** Once one of several identical entries has gone, the other writer's PUT merges only if the list has kept its length.

**Test.** `TestIdenticalEntriesKeepTheirPlaces` in `internal/gateway/merge`.
