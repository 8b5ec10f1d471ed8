# stalled-download-blinds-backup

Status: fixed.

**Found by** the review of the code, by a model.

**How it showed.** A bucket sent half of an object, and left the connection open. The follower never checked anything again, missed a later gap, and went on reporting an age of 0.2 s.

**Cause.** The S3 library limits only the wait for an answer's head. Of the store's callers, only the tail had a limit of its own. A restore hung in the same way, and one broken connection failed all of it.

**Fix.** One wrapper in `internal/storage/objects` is now the only store, for folders too. It runs each call in a goroutine, and gives up after 20 s in which no byte has moved. Time spent waiting for the caller does not count.
A download goes on from its offset. The tail's own limit is gone. And the age comes only from [what has been read back](../backup-health.md), so a check that is slow makes the backup look old.

**What did not work.** We did not build deadlines on the connection. They do nothing for a folder on a network disk, and the library's ten retries would multiply them.

**Cost.** A file is synced every 16 MiB, since one sync of gigabytes cannot be told from a disk that hangs. Each byte is copied once more. A call into a hung disk keeps its thread until the disk answers. We have not timed the peak again.

**Test.** `TestAMomentIsNotReportedUntilItHasBeenReadBack` in `internal/cli/transfer` failed before. `TestNoCallWaitsForEverForStorageThatIsSilent`, `TestOnlySilenceOfTheStorageEndsATransfer` and `TestADownloadGoesOnWhereItsConnectionBroke` in `internal/storage/objects` test the new wrapper.
