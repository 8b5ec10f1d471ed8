# folder-sorted-every-second

Status: fixed.

**Found by** the independent test of the fixes to backups and to undo, by a model.

**How it showed.** In a folder with 259,200 segments, a follower used 58 to 77% of a core. Version 7 uses 6 to 13%.

**Cause.** It lists the place after each segment, and each list kept and sorted all entries of the directory.

**Fix.** A list keeps and sorts only the names that it wants. In one run of each, side by side on an overloaded machine, 61% became 29%.

**What lost.** We did not build listing less often. A follower would then store and report several segments before it saw a copy's.

**Cost.** A directory cannot be read from a name onward, so each list still reads all names. That is still over twice what version 7 uses, and stays as the cost of [refused-copy-leaves-its-base](refused-copy-leaves-its-base.md).

**Test.** `TestAListOfAFoldersEndKeepsNothingOfTheOtherFiles` in `internal/storage/objects` failed before.
