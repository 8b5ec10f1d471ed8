# rclone-update-drops-twin

Status: partly fixed.

**Found by** the independent test of the fixes to access and S3's tools, by a model.

**How it showed.** `rclone move --update` between shards of one commit deleted 9 of 20 sources uncopied, and ended with success.

**Cause.** [The fix for equal dates](rclone-move-drops-twin-of-one-commit.md) took a date's last digits from the MD5, so half of all targets looked newer. rclone's `NeedTransfer` skips an equal size and date, and with `--update` any later date. So the target must look older in both directions, which no fixed dates can do.

**Fix.** rclone asks for the source's date first. Each date that a run is shown is a sighting, and a HEAD holds a roll call and shows an earlier one than any other content of that millisecond has had. Once a connection has listed, only objects of the same last name are compared, so that most dates stay the same from run to run.

**What is open.** Without `--update` nothing new is. With it, a date that a local file has kept from an earlier run is compared by its MD5 digits, and so is one whose node misses the roll call. `d6ae0848` copied those if the sizes differed, but skipped equal sizes even on rclone's defaults, which is worse. A download and an upload ask for the same HEAD, and need it to be later and earlier than the file's date, so no answer suits both. `--use-server-modtime` and `--modify-window` make one commit's dates equal.

**Cost.** A roll call for each HEAD of a client that names no AWS SDK. Such a date can differ between runs, by less than a millisecond, which a cache or `bisync` may take for a change.

**Test.** `TestRcloneUpdatesBetweenTheShardsOfOneCommit` and `TestATargetAtAnotherNodeLooksOlderThanItsSource` in `internal/server/httpapi`. `TestTheDateOfADownloadHidesItFromALaterUpdate` is expected to fail.
