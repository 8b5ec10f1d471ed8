# sync-intent-to-add-restore-empties

Status: fixed.

**Found by** the independent test of the fixes to sync, by a model.

**How it showed.** A person ran `git add -N` on an agent's new file, and `git restore` before the next pass. Git emptied the file, and sync sent that.

**Cause.** A staged text counted as a source only if the file had gone back toward `HEAD`, which lacked this one.

**Fix.** An empty staged text of a file that `HEAD` lacked is a source, as an empty text in `HEAD` is.

**Cost.** After `git add -N`, with no pass between, a save by renaming that keeps none of the file's lines can be a conflict.

**Test.** `TestARestoreOfAnIntentToAddIsAConflict`, in `internal/cli/mirror`.
