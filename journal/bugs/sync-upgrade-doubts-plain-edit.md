# sync-upgrade-doubts-plain-edit

Status: fixed.

**Found by** the independent test of the fixes to sync, by a model.

**How it showed.** At the first pass after an upgrade, ticking an agent's new task was a conflict.

**Cause.** Release 9 recorded neither files' births nor when git last ran, so git may have run.

**Fix.** [A tick is now known for what it is](sync-tick-and-commit-conflicts.md). A rewording of every line that git lacks is still a conflict, at that one pass. To date the last pass by the record's own files was weighed: a run that fails writes them too, and would hide a `git restore`.

**Test.** `TestATickAndACommitAreSent` and `TestTheStateOfRelease9OpensWhole`, in `internal/cli/mirror`.
