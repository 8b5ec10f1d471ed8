# whole-fetch-forgives-part

Status: open.

**Found by** the independent test of the fixes to retries and lost answers, by a model.

**How it showed.** An agent read a section, which another then changed. It sent its plan to a paused node, fetched the whole shard, and retried at another node. The stale plan was accepted.

**Cause.** The [forgiven read](../roll-call.md#widened) is sought only among the records of the fetch's own subject, but a whole fetch also replaces parts.

**Tried.** A session keeps one such read, and cannot tell which of its parts have changed. So it was made to keep a read of the whole shard, at the part's version. The script then got 409 in 3 tries of 3.
But that also rejects an agent whose parts have not changed. Seed 44, one of 48, failed with a groundless rejection for a shard that is read in parts, so the change was withdrawn.
Keeping each replaced part with its answer has not been tried.

**Test.** `TestStalePartThatAWholeFetchReplacedCountsWhileANodeIsSilent` in `internal/node`.
