# doubt-overlooks-own-write

Status: fixed.

**Found by** two seeds of the simulation, in [the review of the checker](../strictness.md), by a model. A second review wrote its test. It was then shown on three real processes, 5 times of 5, by the retry of a commit whose upload had broken.

**How it showed.** An agent sends an append to X, and fetches X while that is on its way. The fetch shows the old text, and the append does not replace it (rule 5).
The agent's next commit, to Y, got `stale_read` if its arrival was exact. If its span of doubt reached back to before the append was decided, it was accepted.

That is a wrong accept. Rule 12 excuses only commits that were decided after this one arrived, and doubt of that must reject.
No write was lost: a change by another session still rejected the commit, and so did replacing or deleting X.

**Cause.** `commit.asker` in `internal/gateway` takes the start of the span for the arrival. For rules 7 and 11 that is the side that rejects, but for rule 12 it is the side that accepts.

**The two histories.** The node sees the same in both, since the commit to Y lay unseen for the whole span.

| the commit to Y arrived | the rules say |
|---|---|
| before the append was decided | 200, under rule 12 |
| after it | 409, since the second fetch counts and is stale |

Doubt allows 409 for both, so a fix is possible.

**Tried.** A commit in doubt took the end of its span for rule 12. That closed the bug, and rejected the second of two plain parallel appends once it had waited 150 ms to be looked at,
though every arrival in its span earns 200. A busy machine causes such waits with no fault, so the change was undone.

**Fix.** Each read is judged by itself. It is stale if the first of the session's writes after it lies in the span, and the read went on counting after that write.
That is exactly when some arrival in the span earns a rejection. A view now says where each read ended, and a replica lists the session's own writes, which it was already walking past. So no question is added.
The rule holds for every span, however short, since a slow way to the leader can date a commit early with no stall.

**Not built.** Two other rules were thought through.
- Judge only the reads that still count at the span's end. That misses a read which a rejection and a new fetch have replaced within the span.
- Ask the replica once for each read, with that read's end as the arrival. Fifty parallel appends would then ask up to fifty times each.

**Siblings.** Rule 12 also lets an append follow a parallel creation unread, and that was already off in doubt. Listings take no arrival into account. The leader rejects by itself only commits that have no span.

**Cost.** A commit that did arrive before the write is rejected too, if its span reaches past it. That takes a fetch which crossed with the write, and would have rejected the session's next commit anyway.
Two messages between nodes gained a field. Nothing stored has changed.

**Tests.** `TestCommitInDoubtIsCheckedAgainstItsSessionsOwnWrite` in `internal/node` has five cases, and each failed before the fix. The other tests in its file have the commits that must still be accepted.
The checker no longer allows this accept, and `TestDoubtExcusesNoAcceptBehindTheSessionsOwnWrite` holds it to that. The simulation's agents now retry across such a write, and seed 5 found the bug when it was planted again.
On real processes all five retries now get `stale_read`, and pass once they have read again. Without the crossing fetch they are accepted, as before.
