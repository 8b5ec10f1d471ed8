# edit-names-unwritten-file

Status: fixed.

**Found by** the independent test of upgrades and backups, by a model, as a lead.

**How it showed.** With a full `TMPDIR`, `readgate edit` started no editor, and said "Your text is in" a file that held only the start of the shard.

**Cause.** Every failure got that sentence, also the failure to write the file.

**Fix.** That failure has its own message, and the partial file is removed. It costs nothing.

**Siblings.** The sentence is also left out if the editor has removed the file. No other command prints it.

**Test.** `TestEditNamesNoFileThatLacksTheText` in `cmd/readgate`, which failed before.
