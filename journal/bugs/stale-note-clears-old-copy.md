# stale-note-clears-old-copy

Status: fixed.

**Found by** the independent test of the fixes to copied directories and continuous backups, by a model.

**How it showed.** A node was stopped, and its directory was packed with `tar` and then renamed. It ran at the new path, and committed. In the same boot the archive was unpacked, and the node served from it without those commits. Three nodes did the same.

**Cause.** [A seal](KB4.md) showed the files to be copies, but they were cleared if they had all that the host's note for their first path had seen. That note had stood still since the move.

**Fix.** No note clears a copy, or lets it resume its member IDs. A note can still show one to be old. The look-up of another path's note is gone, and so is the note's flag for copies.

**Siblings.** A note also stands still on a former host, and in a former `--note-dir`. The fix covers those, and [empty-start-trusts-old-note-file](empty-start-trusts-old-note-file.md).

**What lost.** Comparing the copy with every note that the host has for the node was weighed. It would spare an honest move, but not close those siblings: a host cannot know that the original has gone on elsewhere.

**Cost.** A single node, or most members at once, now need a vouch after a copy within their hosts too. That includes `mv` to another file system. A rename, and a move of one member at a time, need none.

**Tests.** `TestANoteThatTheNodeHasLeftBehindClearsNoCopy` in `cmd/readgate` failed before, for both a path and a `--note-dir`. The earlier tests had hidden the bug: one removed the notes first, and the others' stand-in for notes ignored the path.
`TestDirectoriesThatAreAllCopiedWithinABootGoOnByAVouch` in `internal/node` replaces the test that such a move needs no operator. `TestAFullDisk` sets up its small disk by copying files, and now leaves out the seal.
The scripts of leader-disk-stall, kb1-move-behind-cut and damaged-inode-crash-loop also begin by moving all directories to new disks, and so waited for a vouch. With the seal left out of that move, and no other change, they pass. A second reader, a model, found them as strict.
