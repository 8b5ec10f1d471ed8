# refused-copy-leaves-its-base

Status: fixed.

**Found by** the independent test of the fixes to backups, by a model. The test below was written from its description, and the original case was not run again.

**How it showed.** The follower of a copy of a cluster stored a base in its original's place, and was refused only later. The base stayed, for restores to use.

**Cause.** Only segments were held against the place, and the keeper did not wait for one. A follower also listed the place only every 15 intervals, and ignored another lineage's segments in a place with no base yet.

**Fix.** A base is stored only once a segment has reached its position, and a list after that has shown nothing that the cluster cannot prove to be its own. Any copy that parted earlier must see that segment. The follower lists after every segment.

**Siblings.** A copy's follower that was killed between its upload and its list left a segment, and a restore joined it to the original's. Such a segment overlaps the original's next.
So a restore compares each segment that it uses with all that overlap it, and names both if they differ. The follower makes the same check, and takes a new base.

**What lost.** We did not build a base that is taken back like a segment. A kill would leave it, and nothing in a base shows its history.
At first only the tail took a segment back. The test then found one left when the keeper had met the refusal first, so it is now done as the follower ends.

**Cost.** One list for each segment. A base waits for a follower that is catching up. Where two followers share a place, each segment is read about three times.

**Test.** `TestACopyThatIsRefusedLeavesNoBase` in `internal/cli/transfer` and `TestARestoreNeverJoinsSegmentsOfTwoHistories` in `internal/cli/continuous` failed before.
