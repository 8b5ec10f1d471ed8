# braced-glob-passes-at-old-node

Status: fixed.

**Found by** the independent test of the fixes to access and S3's tools, by a model.

**How it showed.** In a rolling upgrade, a search for `{claims/7.md,claims/8.md}` at a new node went stale, and an old node accepted its commit. Also, `**/specs/*.md` matched under `specs/`, but not under `a/specs/`.

**Cause.** [The fix of globs](braced-glob-with-prefix-finds-nothing.md) changed what a recorded search means, in every version. Its `**/` stood for none of the prefix's folders.

**Fix.** Until `finalize`, every glob means what it does in version 7. Afterwards the recorded answer is marked, and one without the mark is checked in the old meaning. A mark in the question would have left an old, stale search with nothing that could replace it. `**/` may stand for any of the prefix's folders but the last.

The checks of YAML keys and of guessed merge patches need no version: they only refuse a write, and nothing that is recorded changes its meaning.

**Cost.** The fix of globs waits for `finalize`.

**Test.** `TestAGlobKeepsItsMeaningThroughAnUpgrade` in `internal/gateway`, and `TestGlobsWithTheirPrefixOrAClass`.

**A sibling, from reading.** This version searches text that version 7 passes over as undecodable. So a node that is not yet upgraded still overlooks a new match in such a shard, whichever node answered the search. That is left, since waiting for `finalize` would only have every node overlook it.

The report's script demanded the new meaning before `finalize`, and was replaced. A second reader, a model, found the replacement less strict, and wrote another with reference clusters and a rollback. All its 2,772 verdicts were right.
