# doubt-overlooks-own-write

Status: open.

**Found by** two seeds of the simulation, in [the review of the checker](../strictness.md), by a model. A second review wrote its test. It has not been shown on real processes.

**How it showed.** An agent sends an append to X, and fetches X while that is on its way. The fetch shows the old text, and the append does not replace it (rule 5).
The agent's next commit, to Y, gets `stale_read` if its arrival is exact. If its span of doubt reaches back to before the append was decided, it is accepted.

That is a wrong accept. Rule 12 excuses only commits that were decided after this one arrived, and doubt of that must reject.
No write is lost: a change by another session still rejects the commit, and so does replacing or deleting X.

**Cause.** `commit.asker` in `internal/gateway` takes the start of the span for the arrival. For rules 7 and 11 that is the side that rejects, but for rule 12 it is the side that accepts.

**The two histories.** The node sees the same in both, since the commit to Y lay unseen for the whole span.

| the commit to Y arrived | the rules say |
|---|---|
| before the append was decided | 200, under rule 12 |
| after it | 409, since the second fetch counts and is stale |

Doubt allows 409 for both, so a fix is possible.

**Tried.** A commit in doubt took the end of its span for rule 12. That closed the bug, and rejected the second of two plain parallel appends once it had waited 150 ms to be looked at,
though every arrival in its span earns 200. A busy machine causes such waits with no fault, so the change was undone.

**Not built.** Each read would have to be judged by itself: stale if one of the session's writes in the span moved it and did not also end it.
A view does not say which commit ended a read, and a replica's answer is for one arrival, so that takes changes to both.

**Tests.** `TestCommitInDoubtIsCheckedAgainstItsSessionsOwnWrite` in `internal/node` shows it. `TestReadThatItsSessionOvertookRejectsOtherCommits` shows its limits,
and `TestParallelAppendThatWaitedInASocketIsAccepted` is what a fix must keep. The checker allows this accept, in `firstAgainst` and `mayOverlook`.
