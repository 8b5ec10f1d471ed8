# damage-stalls-a-purge

Status: fixed.

**Found by** seed 4301127 of `183c581c`, one of [5,000 fresh ones](../seeds-of-release-10.md).

**How it showed.** One node never ended its wipe after a purge, and kept the content. The status said that it might have some, but blamed the other partitions.

**Cause.** One of its files of pages was corrupt, and only the redaction's scan read it. That scan returned the error without stopping the node, so it failed every second, and nothing was logged.

**Fix.** Damage that the scan meets stops the node, as it does elsewhere. In the seed the node then set its files aside and wiped.

**Test.** `TestDamageThatOnlyARedactionMeetsStopsTheNode`.

**A sibling that was left.** `eachStoredSession` also only returns such an error, to the peer that is mending its tombstones.
