# sync-replaces-stale-listing

Status: fixed.

**Found by** the independent test of clients and connectors, by a model.

**How it showed.** bob listed the claims, and ann made one. His `aws s3 sync` or `rclone copy` uploaded a second claim, and was never rejected. If it was, the same command again got through.

**Cause.** Those commands list their destination first, and show nothing of it. That listing replaced the stale one. The unseen GET of `aws s3 mv` to a file did the same for an object.

**Fix.** [A tool's read replaces a stale one only once its run has ended with no commit decided.](../tool-runs.md)

**Cost.** A tool's write that is rejected takes 250 ms longer, since it waits for word of that read. Each run that clears a stale read puts two more events in the log. No format changes.

**Test.** `TestAToolsOwnListingHelpsNoWrite`, with the real rclone, AWS CLI and s3cmd, `TestAToolsFetchHelpsOnlyOnceItHasEndedWithoutAWrite` and `TestTheListingOfACommandThatShowsNoneReplacesNothing` in `internal/server/httpapi`.
