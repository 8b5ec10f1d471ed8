# new-hashes-pass-for-marks

Status: fixed.

**Found by** the independent test of the last fixes to merges, by a model.

**How it showed.** Under a deal whose mark has no letters, a planner replaced 100 open tasks with ones that named commits. It got 422 at every attempt, on 10 boards of 10. The other way round, a respelled mark was stored on 7 of 60 boards that had its four digits inside some hash, and always if its word had a capital.

**Cause.** [The fix for respelled marks](respelled-mark-is-stored.md) looked for a tag in any four bytes. Its first form had gone by whole words. That was given up for a tag that follows an escape directly, without counting how many windows a hash has.

**Fix.** A tag counts only as a whole word, in the PUT and in its base, and an escape ends a word. Letter case is ignored.

**Test.** `TestATagCountsOnlyAsAWholeWord`.

**That was not enough.** A second independent test had the same refusal for UUIDs, whose groups are words of four digits, on 6 of 10 boards of 100 entries. A mark without letters can only be respelled by an escape, so an entry must now have one to be looked at.

**What is left.** In an entry that has the mark's word, or that escape, each new word of four hex digits has one chance in 65,536, for each open entry that the PUT removes, to be taken for a tag. A respelled mark whose tag touches its word, as in `offered1a05`, is stored.
