# election-passes-for-rejection

Status: open.

**Found by** the independent test of the fixes to S3 tools and to hosts, by a model.

**How it shows.** A session's listing is stale. It makes a dry run with rclone, the leader changes, and it makes another. Its upload is then accepted, though it was never rejected or shown the change. `d6ae0848` accepts it after the first dry run.

**Cause.** [A listing that may be hidden](../tool-runs.md#a-listing-that-may-be-hidden) replaces a stale one after a rejection. The leader's position of a session's last decision is taken as proof of one, but it is only an upper bound, and a new leader's is high.

**Attempt.** A node now [remembers its own rejections](busy-folder-starves-rclone.md), which is exact. To go by that alone would close this. But an agent that always commits at one node and lists at another would never get through.

**Left to try.** Have the session's replicas mark the listing that a rejection names. That needs a new field in a stored session.

**Test.** `TestAnElectionIsNoRejection` in `internal/server/httpapi` is marked as expected to fail.
