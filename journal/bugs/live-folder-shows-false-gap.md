# live-folder-shows-false-gap

Status: fixed.

**Found by** the independent test of the code against its libraries and protocols, by a model.

**How it showed.** `restore --verify` of a sound folder said that it had a gap, and advised an earlier position, while its follower ran. With lists of 3 s, 6 of 8 checks did. `d6ae0848` has it too.

**Cause.** A folder's list was taken for a snapshot. It may leave out a name that is added meanwhile, and its order is by hash, so it can have a segment and lack the one before.

**Fix.** A restore or a check that finds a gap lists the segments again, and adds those up to the first list's end. All of them were stored before the second list began. Nothing is taken from the first list, so the end never moves back.
The follower's own checker already notes its goal before it lists.

**Cost.** A place that has a gap is listed twice.

**Test.** `TestASegmentThatAListLeftOutIsNoGap` in `internal/cli/continuous` failed before. It also requires that a real gap is reported.
