# lone-old-base-refused-for-false-reason

Status: fixed. The refusal stays, and gives its reason.

**Found by** the independent test of the fixes to backups and to undo, by a model.

**How it showed.** A follower of version 7 was killed while its cluster was idle, and left only a base. The next follower asked for `--continue-after`, and blamed a vouch or a short record.

**Cause.** A base names no last commit, and version 7 has the cluster remember no object. So there is nothing to compare.

**Fix.** The error names this case.

**What lost.** To let it in would also let in a copy that parted before the base and has since passed its position. We did not build comparing the base's content with the cluster's history.

**Cost.** One start with the flag.

**Test.** `TestALoneBaseOfVersion7IsRefusedForItsOwnReason` in `internal/cli/transfer` failed before.
