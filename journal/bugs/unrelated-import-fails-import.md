# unrelated-import-fails-import

Status: fixed.

**Found by** the independent test of the operator's tools, by a model. It was never released.

**How it showed.** A job kept importing one unchanged `README.md`. An import of 12,000 files into `docs/` then stopped halfway, as overtaken, each time that it was run.

**Cause.** A batch with unchanged files left [its note](../overtaken-commands.md) for the folder that had all its shards, and a slow import looked at the notes of all folders above its own. So a note at the top overtook every import.

**Fix.** Each unchanged file leaves a note for its own folder, and an import looks only at those of its shards' folders. Two imports into one folder can still fail each other.

**Wrong guess.** A batch need not look at the notes of shards that it does not write. But its own note would then replace the other command's, which its next batch would miss.

**Test.** `TestAnImportOfAnUnchangedFileOvertakesNoneIntoAnotherFolder`.
