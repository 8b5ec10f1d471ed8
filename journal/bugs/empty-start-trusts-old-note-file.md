# empty-start-trusts-old-note-file

Status: fixed.

**Found by** the independent test of the fixes to copied directories and continuous backups, by a model.

**How it showed.** After a reboot an old `--note-file` was put back, and the node started once on an empty directory. It then got the old copy of its files that belonged to that note, and served without the later commits.

**Cause.** The empty start turned the file's note into the host's own, with the old progress as its bound. The copy reached that bound, and so was cleared.

**Fix and cost.** No note clears a copy: see [stale-note-clears-old-copy](stale-note-clears-old-copy.md). Flagging such a note would have closed only this case.

**Test.** `TestAnOldNoteFileClearsNoCopyAfterAnEmptyStart` in `cmd/readgate`, which failed before.
