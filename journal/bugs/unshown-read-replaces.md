# unshown-read-replaces

Status: open. It is a limit of the idea.

**Found by** a model that read the manual's caveats against the promises.

**How it shows.** A tool reads for its own ends, and shows the model nothing of it. That read replaces the model's stale one, and the stale plan is accepted.

| the tool | the history that looks the same |
|---|---|
| A grep that GETs every shard. | The model fetches the shard again, and plans anew. |
| After a rejection, a dry run of rclone, s3cmd or version 1 of the AWS CLI, or a `sync` with nothing to upload. | The model runs `lsl` or `ls --recursive`, and plans anew. |
| With `--no-connection-pooling`, s3cmd's `sync` after a rejection, or its `get --delete-after-fetch`. | The model runs `ls --recursive` and then `put`, or `get` and then `del`. |
| Behind an HTTP proxy, a transfer after a rejection by a tool that does not name its command. | The model lists with one command, and writes with another. The proxy hides where a run ends. |
| After a rejection, a transfer whose only write goes to a node that is dead or cut off. | The model lists while that node is away. |
| A program of one's own, or a tool under another `User-Agent`, that lists and does not look. | The model lists and looks. |

**Why no node can close it.** In each row the nodes get the same requests on the same connections. The second history must be accepted, since reading again is how an agent gets past a rejection (rule 4).

**What was tried.** [Search](../../docs/conflicts.md#search) gives grep a request that replaces no fetch. [Tools' runs](../tool-runs.md) are followed wherever they differ from an honest read.
A mode in which only an echoed receipt replaces would close the rest, but agents would have to be changed for it.
As the default it would reject every unchanged agent for good after its first conflict. As an option it would leave the default as it is, so it was not built.

**Tests.** `TestAFetchThatTheModelNeverSawReplacesNothing` and `TestAToolsHiddenListingAfterARejectionReplacesNothing` in `internal/server/httpapi` are marked as expected to fail.
