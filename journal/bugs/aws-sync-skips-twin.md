# aws-sync-skips-twin

Status: open.

**Found by** a model, as a sibling of [rclone-move-drops-twin-of-one-commit](rclone-move-drops-twin-of-one-commit.md).

**How it showed.** One commit wrote `300` to a shard in `draft/`, and `900` to its namesake in `live/`. With version 1.45.11 of the AWS CLI, `aws s3 sync` from the first folder to the second ended with status 0, and left `900`. It did copy a pair whose sizes differed.

**Cause.** It reads only a listing, and skips an object of the same size unless that is newer than its target. A listing shows one date for all the shards of a commit.

**Failed attempt.** No two dates are each later than the other, so no fixed dates make it copy in both directions. The run sends only two listings, so a trial refused the second, if it had an object with the relative name, size and date of one in the first. The sync of 20 such pairs then failed, where it had reported success. But so did honest ones: a sync of equal contents, one with `--size-only`, one that excluded those objects, and a `sync --delete`, which no longer made its delete. It was not kept.

To compare the contents would spare only the first of those. The CLI applies `--exclude` and `--size-only` by itself, so a run that skips wrongly and one that was told to skip send the same two listings. No node can tell them apart.

rclone with `--update` likewise skips about half of the copies between such shards, or between one and a download of the other. [Its record](rclone-update-drops-twin.md) has the attempts.

**Test.** `TestAListingLetsTheAWSCLISyncTheShardsOfOneCommit` in `internal/server/httpapi`, which is marked as expected to fail. It applies the CLI's rule to a listing. `TestTheDateOfADownloadHidesItFromALaterUpdate` does so for rclone's.
