# sync-case-passes-exclude

Status: fixed.

**Found by** the independent test of what the product assumes of other programs, by a model.

**How it showed.** On a disk that ignores case, an agent got `.env` sent as `.ENV`, and wrote into an excluded folder.

**Cause.** Patterns were compared exactly, and names were opened loosely.

**Fix.** [Spellings are checked](case-only-rename-deletes.md). On such a disk the patterns ignore case too, or an agent could make `Hooks/` before `hooks/` exists.

**Siblings.** What git heeds is compared without case on every disk.

**Test.** `TestAnotherCasePassesNoExclude`, in `internal/cli/mirror`.
