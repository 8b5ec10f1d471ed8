# put-and-import-erase-work

Status: fixed.

**Found by** a model that used Readgate as a planning team would.

**How it showed.** `readgate get`, an edit and `readgate put` erased an append that an agent had made in between. An exported directory could be imported again only with `--overwrite`, which erased every change since.
Even without that flag, an import replaced any shard whose last writer was an import, though that import might have carried an agent's work from a later export.

**Cause.** The operator's commands were blind unless asked not to be.

**Fix.** `put` creates, and replaces only with `--if-version` or `--force`. `readgate edit` does the read and the conditional write in one command. `export` and `import` record what each file was made from, and `import` replaces only that.

| how the record could name a version | for | against |
|---|---|---|
| the export's one position | One number. | It says nothing after a partial import, or of a shard that could not be a file. |
| each shard's version | It is what `--if-version` takes. | In another cluster the same number is other content, and in small clusters that is likely. After a restore no number matches. |
| the SHA-256 of each shard (chosen) | It is right in any cluster, and the export's stream needs no change. | A shard that was changed and changed back counts as unchanged, which erases nothing. |

**Cost.** `import` writes a file into its directory. Scripts that replace shards need a flag.

**Tests.** `TestPutNeedsTheVersionThatWasReadOrForce` and `TestEditSavesOnlyOverTheVersionThatItShowed` in `cmd/readgate`, and `TestImportReplacesOnlyTheVersionThatWasExported` in `internal/cli/transfer`.
