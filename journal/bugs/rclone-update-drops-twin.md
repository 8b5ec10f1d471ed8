# rclone-update-drops-twin

Status: open.

**Found by** the independent test of the fixes to access and S3's tools, by a model.

**How it showed.** `rclone move --update` between shards of one commit deleted 9 of 20 sources uncopied, and ended with success.

**Cause.** [The fix for equal dates](rclone-move-drops-twin-of-one-commit.md) took a date's last digits from the MD5, so half of all targets looked newer. rclone's `NeedTransfer` skips an equal size and date, and with `--update` any later date. So the target must look older in both directions, which no fixed dates can do.

**Failed attempt.** `910c02ac` took it that rclone asks for the source's date first. Each HEAD held a roll call, and showed an earlier date than the run had seen for any other content of that millisecond. But rclone [can ask for the target's first](rclone-update-asks-target-first.md), and dates that change between runs broke [`bisync`](rclone-dates-drift.md) and [a plain `sync`](rclone-sync-skips-renamed-twin.md). It was taken out.

**Second failed attempt.** A trial refused rclone's delete of a shard that its run had neither copied nor fetched, if the run had seen a later date on another shard of that commit and last name. The move then lost 0 of 20. But other commands look at both and delete one on purpose. With ten such shards, a plain `bisync` made only 1 of 4 deletes and failed, also when it was run again, and `delete --max-age` made 1 of 10. Nor could the rule cover a `moveto` to another name, a local file, or a skipped `copy`. It was not kept. A rule that also compares the folders which the run has listed was not tried.

**What is open.** With `--update`, two shards of one commit are compared by their MD5 digits, and so is a local file that has kept the date of one. `d6ae0848` copied those if the sizes differed, but skipped equal sizes even on rclone's defaults, which is worse. `--use-server-modtime` and `--modify-window` make one commit's dates equal.

**Test.** `TestRcloneUpdatesBetweenTheShardsOfOneCommit` and `TestTheDateOfADownloadHidesItFromALaterUpdate` in `internal/server/httpapi` are expected to fail.
