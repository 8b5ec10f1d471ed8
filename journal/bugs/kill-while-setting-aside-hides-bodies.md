# kill-while-setting-aside-hides-bodies

Status: fixed.

**Found by** the independent test of the operator's tools and stores, by a model.

**How it showed.** A single node had an index with a damaged inode, and was killed while it set that aside. It came back with an empty `blobs/`, and the only copies of its bodies lay in `damaged/`, which operators are told to delete.

**Cause.** The fix of [damaged-inode-crash-loop](damaged-inode-crash-loop.md) moved the whole folder first, and the sound files back afterwards. The next start no longer found the noted name, and dropped the note.

**Fix.** Sound files never enter `damaged/`. They wait in `blobs.moving/` while their folder is set aside, and every start moves back what it finds there before it opens anything. If the folder has not gone yet, that start meets the same damage and begins again.

**Siblings.** The move to `anew/` had the same gap, and is undone in the same way. A sound file whose `stat` failed for a moment was silently left behind. Now only a name that has been given up may stay.

**Cost.** Nine calls of `stat` at each start. A build of version 7 does not know these folders, so a start that was cut short there must be repeated with this build.

**Test.** `TestAStartThatEndsWhileItSetsFilesAsideHidesNone` in `internal/node` ends the start at each rename in turn.
