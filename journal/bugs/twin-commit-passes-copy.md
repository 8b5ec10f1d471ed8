# twin-commit-passes-copy

Status: fixed.

**Found by** the independent test of the last fixes to backups, by a model. `d6ae0848` has it too.

**How it showed.** A cluster and a copy of its disks had each made ten commits of their own. One session then committed to both at once, at the same position and in the same millisecond.
The copy's follower was let into the original's place, and a restore gave a mixture of the two.

**Cause.** A follower has its cluster mark each object's name, by a commit that a copy lacks. But if the mark was missing, the cluster fell back on the anchor: the last commit's position, session and millisecond.

**Fix.** A follower stores nothing until it is marked. For a segment of version 6, which only a finalized cluster gives, the mark is then required. If it has been removed since, the node looks for it among the old versions of the marks.
Each request for the next segment names the last one too, so a follower whose address is moved to the copy ends.

**Siblings.** A restore compared overlapping segments by position, time and shards' names. It now compares their content's checksums too.
A segment that does not date its settings, as from before `finalize`, may have had no mark, and is still proved by its anchor.

**What lost.** These were weighed.
- More of the commit in the anchor does nothing, since mirrored commits are equal.
- A random number for each leader's term would have to be stored by position, and so change the map at every election.
- Requiring the mark to be still there would refuse a second follower whenever the first had just moved on, and any earlier copy of a place.

**Cost.** One more read of a small shard for each segment. A segment waits while its mark cannot be committed.

**Tests.** `TestACopyWhoseLastCommitIsATwinIsRefusedThePlace` and `TestAFollowerWhoseAddressGoesToACopyWithATwinCommitEnds` in `internal/cli/transfer`, and `TestCommitsThatDifferOnlyInContentAreOfTwoHistories` in `internal/cli/continuous`. All fail without the fix.
They replace a test that wanted the anchors to differ.
