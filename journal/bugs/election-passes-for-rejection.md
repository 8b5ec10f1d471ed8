# election-passes-for-rejection

Status: fixed.

**Found by** the independent test of the fixes to S3 tools and to hosts, by a model.

**How it shows.** A session's listing is stale. It makes a dry run with rclone, the leader changes, and it makes another. Its upload is then accepted, though it was never rejected or shown the change. `d6ae0848` accepts it after the first dry run.

**Cause.** [A listing that may be hidden](../tool-runs.md#a-listing-that-may-be-hidden) replaces a stale one after a rejection. The leader's position of a session's last decision is taken as proof of one, but it is only an upper bound, and a new leader's is high.

**Fix.** The guess is gone in version 8. Each node remembers which listings its rejections have named, and a listing's node asks the others by [the roll call](../roll-call.md).
A second rejection for one listing is also told to all, since a node that is far away is not waited for. If the node that rejected is lost, the agent is rejected once more.

**What lost.** To go by [a node's own rejections](busy-folder-starves-rclone.md) alone would stop an agent for good if it commits at one node and lists at another. So the guess stays until `finalize`.
A mark in the stored session would need no question, but changes what replicas store and merge.

**Cost.** A tool's listing that would replace a stale one waits for a roll call, unless its own node knows of the rejection.

**Tests.** `TestAnElectionIsNoRejection` and `TestAToolListsAgainAtAnotherNodeThanRejectedIt` in `internal/server/httpapi`. With the real rclone on three nodes, the upload was stored before and is rejected now.
