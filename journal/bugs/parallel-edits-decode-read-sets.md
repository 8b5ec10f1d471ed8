# parallel-edits-decode-read-sets

Status: fixed.

**Found by** the independent test of the fixes to refusals and names, by a model.

**How it showed.** A session with 9,000 reads sent 40 edits of one shard at once. Three nodes spent 4.1 to 5.9 s of CPU, against the release's 0.7 to 1.2 s, and edits that took over a second were rejected. No release had it.

**Cause.** To see whether a parallel commit has brought unseen text, each edit looks up its siblings in the record of commits. That search also fetched and decoded every sibling's read set, which nothing used.

**Fix.** It asks for no read sets. The other caller of that search, which traces a commit's inputs, needs them.

**Cost.** None. An edit still looks up its siblings' writes at each judgement.

**Test.** `TestAParallelEditDecodesNoSiblingsReads`.
