# parallel-edits-of-other-sections-reject

Status: fixed.

**Found by** the independent test of clients and parts, by a model.

**How it showed.** A session read four sections of its own shard, and sent an edit of each within 10 ms. Up to 19% of the edits got `stale_read`, against rule 12.

**Cause.** The fix of [doubt-overlooks-own-write](doubt-overlooks-own-write.md) rejects a commit if a read outlasted one of the session's writes in its span. For a whole shard that shows a crossed fetch.
But a part's read outlasts every write that leaves the part alone.

**Fix.** Such a read is compared with its part's answer in the version that the write made. It rejects the commit only if they differ, which is when an arrival just after that write would have been rejected.
In the case that showed it, rejections went from 384 of 4,000 to none.

**Siblings.**
- A wrong accept: an `old` that is the whole part was compared only with the answer at the span's start. It is now compared with each answer that the session's writes in the span made, too.
- Each changed part was charged a parse of the earlier version, so in a megabyte a parallel commit's changes were excused for only 30 sections. The questions now share one parse.
- The same charge made an edit that names a `version` stale once its session had read that many sections.

**Cost.** Each of the session's writes in the span may cost one more parse. Past the commit's budget for parts, or if that version is gone, the part is stale as before.

**Tests.** `TestEditsOfOtherSectionsWithinACommitsSpanAreExcused` and `TestPartIsStaleIfAnyArrivalInTheSpanMakesItSo` in `internal/node`, and the two `TestManySectionsShareTheParse...` in `internal/gateway`. Each failed before.
