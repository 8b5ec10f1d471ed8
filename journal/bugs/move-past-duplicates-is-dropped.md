# move-past-duplicates-is-dropped

Status: fixed.

**Found by** the independent test of the mended merges, by a model.

**How it showed.** Bob moved an entry above two identical ones, while Ann removed it. He got 200. A session's own entry could be moved so without making its read stale.

**Cause.** The identical entries had lost their neighbours, so they stayed unpaired, and the one entry that was paired seemed to stay. The audit took no repeated fact for a landmark.

**Fix.** Identical entries that are left are paired in their order, only to find moves. The audit numbers the copies of a fact that all four texts have equally often.

**Tried, or not built.** Keeping those pairs for placing a change would bring back [identical-entries-shift](identical-entries-shift.md).

**Test.** `TestAMovePastIdenticalEntriesIsAMove` in `internal/gateway/merge`.
