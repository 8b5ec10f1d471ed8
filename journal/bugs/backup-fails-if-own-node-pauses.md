# backup-fails-if-own-node-pauses

Status: fixed.

**Found by** the independent test of the operator's tools, by a model.

**How it showed.** On four nodes, the one that a backup talked to was paused for 15 s. The others trimmed their history from 21 MiB to 3, of an allowed 64, and the backup failed with `version_gone`.

**Cause.** The backup's node renews the hold, and the lease was 10 s, though the command waits two minutes for a silent node. [restart-drops-backups-hold](restart-drops-backups-hold.md) had covered a holder that is away, and not the renewer.

**Fix.** A renewal lasts for the command's patience and 10 s more. The last one, sent as the snapshot ends, lasts 10 s. It does not end the hold outright, because two snapshots can have one position.

**Siblings.** A holder that came back from an outage forgot every hold in favour of one of 10 s. It now keeps them too. An export has the same hold. A holder that restarts while the backup's node is silent still loses it, and the backup then fails as before, with no wrong content.

**Cost.** If a backup's node dies, old versions are kept for two minutes more, within the same allowance.

**Test.** The third case of `TestANodeThatWasAwayKeepsWhatASnapshotHolds` in `internal/node`, which failed before. `TestHistoryIsTrimmedSoonAfterASnapshotEnds` guards the end.
