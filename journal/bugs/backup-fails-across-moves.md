# backup-fails-across-moves

Status: fixed.

**Found by** the independent test of disks, by a model.

**How it showed.** Six nodes were added, and each shard was rewritten once, while a backup ran over a slow link. It failed with `version_gone`, and blamed the budget for 70 MB of history.

**Cause.** A backup reads the versions that stood at its position. Once they were superseded, moves left their bodies behind.

**Fix.** That of [old-versions-not-copied](old-versions-not-copied.md): old bodies move with their partition. The backup's hold already reached new nodes, since it is renewed to all in the map twice a second.

**The option that lost.** Starting no move during a backup would not have covered rebuilds, or moves under way.

**Cost.** A move during a backup also carries what is held for it, up to 16 times `--history-budget`.

**Test.** `TestASnapshotOutlastsTheMoveOfItsPartitions` in `internal/node` failed before with `version_gone`. The backup in the report's script succeeded.
