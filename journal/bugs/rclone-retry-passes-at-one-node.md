# rclone-retry-passes-at-one-node

Status: fixed.

**Found by** the independent test of clients and connectors, by a model.

**How it showed.** With `--retries-sleep 65s`, `--disable-http-keep-alives` or `--user-agent`, rclone's own second attempt at a rejected upload was accepted.

**Cause.** The guard needed rclone's name, and the rejected connection to be open.

**Fix.** [Following each run](../tool-runs.md) covers the pause. With no keep-alives a run cannot be followed, so its listings replace nothing, and the rejection says to turn them on for the listing.
Under another name rclone is known by the `mtime` on its upload, and the session's listings replace nothing at that node while the rejected connection is open.

**Cost.** Under another name, a run's first listing is still like an SDK's, and so is a retry's at another node.

**Test.** `TestARunThatCannotBeFollowedClearsNoStaleListingByItsRetry` in `internal/server/httpapi`.
