# twin-commit-passes-copy

Status: open.

**Found by** the independent test of the last fixes to backups, by a model. `d6ae0848` has it too.

**How it shows.** A cluster and a copy of its disks have each made ten commits of their own. One session then commits to both at once, at the same position and in the same millisecond.
The copy's follower is let into the original's place, and a restore gives a mixture of the two.

**Cause.** A follower proves its history by the last commit's position, session and millisecond, and nothing else.

**Left to try.** Add something that differs between copies, such as a random number of each leader's term. Version 7 compares the present sum, so it needs a second one. No attempt has been made.

**Test.** `TestTwinCommitsOfTwoCopiesHaveDifferentAnchors` is marked as expected to fail. It shows the equal sums, and not the restore.
