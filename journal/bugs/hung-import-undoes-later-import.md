# hung-import-undoes-later-import

Status: fixed.

**Found by** the second independent test of the fixes to operators' commands, by a model.

**How it showed.** `import --force` hung at a paused node. The operator corrected a file, and imported at another node. The first command then put its draft back, 6 times of 6. Release 9 does so too.

**Cause.** A request that was held up ignored changes by its own session, and all imports have one session.

**Fix.** It ignores no session. It checks only the shards that differ from their files, so its own earlier copy is no obstacle, and no key is needed. Its commit names the versions that it has checked.

**Sibling.** If the correction only put the file back, the second import wrote nothing, and left no trace. It now [leaves a note for its folder](../overtaken-commands.md).

**Tests.** `TestAnImportThatWasHeldUpUndoesNoLaterOne`, `TestAnImportThatWritesNothingOverrulesOneThatHangs` and `TestASlowCommandUndoesNoLaterOneAtAnyMoment` in `internal/server/httpapi`.
