# revert-erases-short-copied-line

Status: fixed.

**Found by** the property test of reverts, written by a model, while its lines had four words. They were then given five, which hid it. They now have two to six.

**How it showed.** The session copied a shard's text in among other text, and another agent then cut one short line from the source. The revert deleted the copy, so that no current shard had the line. Both shards' histories still had it.

**Cause.** A shard that the session has only read was a source only if it had lost a line of five words, or a third of its text.

**Fix.** A lost line of any length makes it a source, unless that is the old value of a field. Then the shard has just one line with [the same label](revert-erases-numbered-item.md), and that line is new.
So a shard in which the session wrote `status: open` still goes back when one that it had read moves on to `status: done`.

**What lost.** These were weighed, and not built.
- Counting every short line would leave most of a task board in place. `TestARevertKeepsTextThatOthersHaveSinceTakenFromItsSource` forbids that.
- Counting it only if the holder has a third of the source's text misses a line that was copied by itself.

**What remains.** A list that loses `todo: pay Ann` and gains `todo: call Bob`, with no other such line, has the same versions as one in which that line was edited. It is taken as edited.

**Cost.** A revert leaves a shard that shares a short line by chance with one that has lost it, such as a heading.

**Test.** `TestARevertKeepsACopiedShortLineThatAnotherHasCut` and `TestARevertLosesNoTextOfOthers` in `cmd/readgate`.

**Since then** the command has stopped comparing texts, and those tests have gone with that. What it replaces is in [the trash](../trash.md).
