# front-matter-taken-for-headings

Status: fixed.

**Found by** an independent test on real processes, by a model.

**How it showed.** The outline of a Markdown shard with YAML front matter began with `## date: 1`, and showed the YAML's comments as headings. Each change of the date made every reader of the outline stale.

**Cause.** In CommonMark the closing `---` underlines the lines before it.

**Fix.** A block between two such lines is skipped if it opens the shard and begins with a key.

**Test.** `TestAnswers` in `internal/gateway/part`.
