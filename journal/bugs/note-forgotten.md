# note-forgotten

Status: fixed.

**Found by** the independent test of consensus and restarts, by a model.

**How it showed.** A node was started on an empty directory, as a supervisor does when a volume is missing, and rightly gave 503. An old copy was then put back, within the same boot.
It served at once: a session that had read version 62 read version 10, and a stale write was accepted. The same happened with all of three nodes, and with a still older copy in place of the empty directory.

**Cause.** `Log.KeepNote` dropped the whole note if the log's last record was more than one beyond the note's, on the ground that the log had run without it.
But the start on the empty directory had rewritten the note with that directory's record number. Record numbers of different directories cannot be compared.

**Fix.** A note has two parts: a right (the member IDs that may be resumed, and their tenure) and evidence (the bound, and how far the disk had come). A note that may be out of date now loses only the right.
Whether the disk has forgotten is then judged afresh, by whether its log reaches the note's bound.

**Attempts that failed.**
- Keeping the note's `Forgot` as it is, as the report suggested, would also hold against the right directory. Mounting the missing volume and starting again would then need an operator's word. We did not build it.
- Judging the disk by its generation passed at first, and failed once every start stored a tenure. An old copy that is started a few times overtakes the right disk in syncs and in record numbers.
  Only the generation's epoch and the log's end are compared now, and the right disk is recognised even if its record number is the lower.

**Siblings.** The note's file could be blanked too: see [refused-start-blanks-note](refused-start-blanks-note.md). Setting damaged files aside starts on an empty log, and is covered by the same rule.
The bound still falls in two intended ways: by a round of replies from every voter, and by an operator's word.

**Cost.** None. As before, the right directory counts afterwards as it would after a reboot, so it needs a leader or word from every member.

**Test.** `TestAStartOnAnotherDirectoryLeavesTheNoteArmed` in `internal/node`, with one node and three. It served the old version before the fix. The report's script passes in all three of its forms.
