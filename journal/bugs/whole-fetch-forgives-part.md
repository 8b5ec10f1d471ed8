# whole-fetch-forgives-part

Status: fixed.

**Found by** the independent test of the fixes to retries and lost answers, by a model.

**How it showed.** An agent read a section, which another then changed. It sent its plan to a paused node, fetched the whole shard, and retried at another node. The stale plan was accepted.

**Cause.** The [forgiven read](../roll-call.md#widened) was sought only among the records of the fetch's own subject, but a whole fetch also replaces parts.

**Tried.** A session kept one such read, and could not tell which of its parts had changed. So it was made to keep a read of the whole shard, at the part's version. The script then got 409 in 3 tries of 3.
But that also rejects an agent whose parts have not changed. Seed 44, one of 48, failed with a groundless rejection for a shard that is read in parts, so the change was withdrawn.

**Fix.** A session keeps a list of forgiven reads, and each replaced part goes in it with its answer. So only a part that has changed rejects, and one that has not hides no other read.
A forgiven read of a whole shard is stale for good, so it stands for the whole list. Past 32 entries, a part is kept as such a read.

**Cost.** While a node is away, an agent that has replaced more than 32 parts since its last accept loses one attempt, though none has changed.

**Test.** `TestStalePartThatAWholeFetchReplacedCountsWhileANodeIsSilent`, `TestUnchangedPartsHideNoStaleReadWhileANodeIsSilent` and `TestWholeFetchForgivesUnchangedPartsWhileANodeIsSilent` in `internal/node`.
