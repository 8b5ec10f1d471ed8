# retirement-during-backup-bars-holder

Status: fixed.

**Found by** the independent test of rights, by a model.

**How it showed.** An epoch was retired while a backup ran. The restored cluster listed it as in use, and refused every new session of its holder.

**Cause.** The table of tokens was of the backup's position. The keys are read last, and by then the epoch's had gone, with its retirement in their place.

**Fix.** Such a backup fails, since the keys of its position no longer exist. A follower takes the base again.
For one that an earlier release has made, the restore loads the table last, retires the epoch there and in every partition, and says so.

**Cost.** A backup has to be run again if any epoch is retired meanwhile.

**Test.** `TestABackupDuringWhichAnEpochIsRetiredFails` and `TestAnEpochThatAnEarlierReleasesBackupHasHalfRetiredIsRetired` in `internal/cli/transfer` failed before.
