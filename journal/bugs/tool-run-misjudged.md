# tool-run-misjudged

Status: fixed.

**Found by** the model that wrote [the rules for tools' runs](../tool-runs.md#what-is-left), by reasoning.

**How it showed.** The hidden listing of an S3 tool must replace nothing if its run also writes. In three cases the node that served the listing did not learn that, and a stale write passed.

**Cause.** A run was judged by its connection, by the decisions that the leader knows of, and by [the refusals of its own node](refused-upload-forgives-listing.md).

**Fix.** At a run's end, its node asks all others for the writes of the session's tools that have had no decision. That uses [the roll call](../roll-call.md), and needs version 8.

| case | now |
|---|---|
| The run's only write is refused at another node, as an upload in parts is. | That voids the listing. So do refusals that no node used to note: a 412 or 503 from the commit itself, and a 429 from the queue or for a surplus connection. |
| The run is killed while its write waits on another connection. | A pending write whose client has gone voids the listing. One whose client is there is the next run's. |
| Behind an HTTP proxy no run's end is seen, and a rejected `aws s3 sync` passed when it was run again. | The listing of a named transfer replaces only if the session fetches something new from that folder within 4 s, with no write between. |

We ran rclone and version 2 of the AWS CLI on three nodes, twice for each build. A relay gave reads to one node and writes to another.
The stale write after rclone's refused upload was accepted both times before, and so was the repeated `sync` under `--behind-http-proxy`. Now none is, and an honest `lsf` or `sync` down gets through.

**What is left** belongs to [unshown-read-replaces](unshown-read-replaces.md): tools that do not name their command behind a proxy, and a write at a node that cannot be reached.

**What lost.** To let no listing replace while a node is silent, or behind a proxy, would reject an agent that has only rclone for as long as that lasts.

**Cost.** A run that would replace a stale read ends with a roll call. Behind a proxy, a commit within 4 s of a transfer that found a stale listing and downloaded nothing waits 250 ms for its rejection.

**Tests.** `TestAToolsHiddenListingAfterARejectionReplacesNothing`, `TestARunThatIsKilledWhileItsWriteWaitsReplacesNothing` and `TestATransferThatCannotBeFollowedListsAgainAfterARejection` in `internal/server/httpapi`.
