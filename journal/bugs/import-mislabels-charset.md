# import-mislabels-charset

Status: fixed.

**Found by** the independent test of the commands' reports, by a model.

**How it showed.** `import` labelled UTF-16 and Windows-1252 files as UTF-8. An append of `crème` then left each shard half in one charset and half in another.

**Cause.** Go's `mime` adds `charset=utf-8` to every text type, and the append trusted the label.

**Fix.** Both ends. `import` takes the charset from a byte-order mark, and claims none for other text that is not UTF-8. An append or an edit gets 422 if it would put UTF-8 into such content:
any text after a UTF-16 or UTF-32 mark, and text beyond ASCII otherwise. That also covers a PUT with no type, and shards that were imported before.
Refusing the files was the other way, but would stop imports whose shards are only ever read or replaced.

**Siblings.** `application/octet-stream` still takes any append, since it claims nothing.

**Cost.** An append of text beyond ASCII checks the old content for UTF-8 once. Not measured.

**Tests.** `TestImportClaimsNoCharsetThatAFileLacks` in `internal/cli/transfer`, and `TestAnAppendGarblesNoText` in `internal/server/httpapi`.
