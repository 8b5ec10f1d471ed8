# sync-partial-add-then-restore-erases

Status: fixed.

**Found by** the independent test of clients, by a model.

**How it showed.** A person staged only their own hunk with `git add -p`, and ran `git restore` before the next pass. Sync sent that text, and an agent's line was erased.

**Cause.** What had been staged or committed since the last pass was never taken for a file's source. The person's own synced line, which `HEAD` lacked, cleared the file.

**Fix.** Those texts are sources too, if git stored them before the file was born. An edit that is then staged leaves the same texts, but there the file is the older.
The blob's birth time counts, since git sets its other times whenever it is added again. If that is unknown or equal, a file that only goes back toward `HEAD` is a conflict.

**Cost.** With sync off and an editor that saves by renaming, to remove an agent's uncommitted line, stage that and save again is now a conflict.
With `--once`, the independent test found three more, each a conflict once: to reword such a line, commit and edit again; to remove it, commit and run `git gc`; and to remove it after `git add -p`.

**What remains.** A restore, an edit and a second `git add`, with no commit or pass between, leave no trace of the first staged text. That is open, as [sync-takes-git-for-an-edit](sync-takes-git-for-an-edit.md).

**Test.** `TestARestoreOfAPartlyStagedFileIsAConflict`, in `internal/cli/mirror`.
