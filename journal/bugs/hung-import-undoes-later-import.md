# hung-import-undoes-later-import

Status: open.

**Found by** the second independent test of the fixes to operators' commands, by a model.

**How it shows.** `import --force` hangs at a paused node. The operator corrects a file, and imports at another node. The first command then puts its draft back, 6 times of 6. Release 9 does so too.

**Cause.** A request that was held up ignores changes by its own session, and all imports have one session.

**Left to try.** Know the command's own batch by its key.

**Test.** `TestAnImportThatWasHeldUpUndoesNoLaterOne` in `internal/server/httpapi` marks it.
