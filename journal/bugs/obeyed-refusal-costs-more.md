# obeyed-refusal-costs-more

Status: fixed.

**Found by** the independent test of the new reads, by a model.

**How it showed.** An agent that did as a refusal asked needed more attempts than with the released version.

**Cause.** Before `finalize` a refusal was recorded like a HEAD, which neither the next fetch nor a corrected write replaces, and a page of the feed like a listing, which no page replaces.
After it, a take's `name_in_use` was a read of all of the shard that it named, though it tells only that this exists.

**Fix.** Until `finalize` this build records neither, as the released nodes beside it do not. `name_in_use` is a read of existence. It also no longer comes before `stale_read`.

**The comparison.** We played 175 cases by HTTP, MCP and S3 on the released binary and on this one: six refusals, with the shard then unchanged, changed or deleted, and five next steps.
Before `finalize` no answer differs. After it 16 do, and in each the agent writes elsewhere with no fetch once what it was told is untrue. That rejection is the purpose of the read.

**Cost.** [refusal-is-no-read](refusal-is-no-read.md) and [quiet-feed-is-no-read](quiet-feed-is-no-read.md) are fixed only from `finalize` on. Two agents outside that comparison are still rejected once, since each looks like one that must be:

| is rejected | looks the same |
|---|---|
| One gets `name_in_use`, a new task comes, and it finishes the old one. | It writes that no other task is left. |
| One gets a 422 for an add, reads one part of that shard, and commits elsewhere after another part has changed. | Its commit says that the counter is missing, which has just been made. |

**Tests.** `version7/reads.txt` and `rule01-refusals-are-reads.txt` in the gateway's scripts.
