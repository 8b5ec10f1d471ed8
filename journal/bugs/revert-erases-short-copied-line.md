# revert-erases-short-copied-line

Status: open.

**Found by** the property test of reverts, written by a model, while its lines had four words. They now have five.

**How it showed.** The session copied a shard's text in among other text, and another agent then cut one short line from the source. The revert deleted the copy, so that no current shard had the line. Both shards' histories still had it.

**Cause.** A shard that the session has only read is a source if it has lost a line of five words, or a third of its text.

**Why it is open.** No fix has been tried. Counting every short line would also hold a shard in which the session wrote `status: open`, once any shard that it had read loses that line. `TestARevertKeepsTextThatOthersHaveSinceTakenFromItsSource` forbids that.
Left to try: count a short line if the holder also has a third of the text that the source had when it was read.

**Test.** `TestARevertKeepsACopiedShortLineThatAnotherHasCut` in `cmd/readgate`.
