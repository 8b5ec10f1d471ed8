# put-drops-type-parameters

Status: fixed.

**Found by** the independent test of the fix of [put-keeps-wrong-charset](put-keeps-wrong-charset.md), by a model. That fix brought it to `put`; `import` had it already.

**How it showed.** A `put` of UTF-8 text over a shard of `text/markdown; variant=GFM` gave `text/markdown; charset=utf-8`.

**Cause.** To change the charset, the type was cut at its first semicolon.

**Fix.** Only the charset is taken out, by the code that appends and edits use.

**Cost.** None.

**Test.** Steps of `TestPutGivesAShardNoCharsetThatItsFileContradicts` in `cmd/readgate`, which failed before.
