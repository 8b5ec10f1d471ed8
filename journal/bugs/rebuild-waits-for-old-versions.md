# A rebuild waits for up to a day of old versions

Status: fixed.

**Found by** measuring a rebuild with a day's retention, by a model.

**How it showed.** A partition's move waited for its old versions, and a node takes only four moves at a time. So after a node was lost, most of its partitions stayed a copy short for that much longer.
A wiped node likewise got its last current version only after most old ones. At the peak, the default limits allow about 90 GB of those on a node.

**Cause.** Current versions went first only within one page of one partition. Moves waited for all, [so that they lose no history](old-versions-not-copied.md). That was cheap while a node kept 512 MiB.

**Fix.** There are two stages.
- A replica lists missing current and old blobs apart. No old one is fetched while any partition's first stage is advancing. A start finds both kinds from the records, as before.
- A move in place of a node that is gone ends after the first stage, if a live replica is whole and no other is filling. The map then lists the newcomer as filling, until it reports that it is whole.
- Any other move still waits for all, since its partition is not short. But it holds up no rebuild. If another of its replicas goes meanwhile, the newcomer replaces that one.

The last two wait for version 8.

**A sibling that lost data.** A newcomer did without an old version once all live replicas denied having it, even if the only live one was itself being rebuilt on an empty disk.
The last holder was then replaced after 20 s away, and erased its copy at its return. So the map lists such a replica as filling too, and denials count only if one is from a replica that is not, or all are up.
A version that is sought from a node which is down now gets 503. It got `version_gone`.

**Readiness still waits for old versions.** `/readyz` promises that a node has fully caught up, so that the next may be taken down, and replacing each disk in turn relies on that. The test that was marked for this bug asked for an earlier `/readyz`, and was replaced. A node serves agents meanwhile, as `/routez` says.

**Measured.** Four processes had 400 shards with 211 MB of old versions, behind links of 16 Mbit/s, on a busy host. One was killed, and counts as gone after 20 s.

| | runs | every partition had three replicas after | all were ready after |
|---|---|---|---|
| before | 1 | 62 s | 62 s |
| after | 2 | 35 and 36 s | 61 and 65 s |

All 4,800 versions were read back after two more disks had been replaced. The slower run began on `d6ae0848`, took two nodes back to it before `finalize`, and killed a node in its second stage.

**Cost.** A node that returns after 20 s may erase its old versions while only two replicas have them, and not three. The map changes as a rebuilt node's partitions become whole. The lists of missing blobs may take twice the memory.
If every live replica is filling and lacks an old version, they stay unready until the absent one is started, if need be on an empty directory. After a zone's loss, old versions are no longer paced with the moves. We have not timed agents then.

**Tests.** In `internal/node`, `TestARebuiltNodeFetchesEveryCurrentVersionBeforeOldOnes`, `TestALostNodesPartitionsGetTheirCopyBackBeforeTheirOldVersions` and `TestTheLastHolderOfAnOldVersionKeepsItsPlaceWhileItIsAway` failed before.
`TestUntilTheUpgradeIsFinalizedAMoveWaitsForOldVersions` has version 7. Placement's property test now has nodes that are slow with old versions.
