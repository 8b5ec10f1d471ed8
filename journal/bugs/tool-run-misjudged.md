# tool-run-misjudged

Status: open.

**Found by** the model that wrote [the rules for tools' runs](../tool-runs.md#what-is-left), by reasoning.

**How it shows.** The hidden listing of an S3 tool must replace nothing if its run also writes. In three cases the node that served the listing does not learn that, and a stale write can pass.

| case | what is left to try |
|---|---|
| After a rejection, the run's only write goes to another node, and is refused there with no decision, as an upload in parts is. | Tell the other nodes of such a refusal. |
| The run is killed while its write, which has a key, waits on another connection for word of the listing. | Count a write of the session that is waiting at the run's end as decided. |
| Behind an HTTP proxy no run's end is seen, so only rclone's retry on the rejected connection is guarded. | Let no listing that may be hidden replace there. An agent that has only rclone would then be rejected for ever. |

**Cause.** A run is judged by its connection, by the decisions that the leader knows of, and by [the refusals of its own node](refused-upload-forgives-listing.md).

**What was tried.** The designs in [tool-runs](../tool-runs.md), of which these cases are the remainder. None of the three ideas above has been built.

**Test.** `TestAToolsHiddenListingAfterARejectionReplacesNothing` in `internal/server/httpapi` shows the first case, and is marked as expected to fail. The other two have not been reproduced.
