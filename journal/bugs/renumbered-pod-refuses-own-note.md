# renumbered-pod-refuses-own-note

Status: fixed.

**Found by** the independent test of upgrades, by a model.

**How it showed.** Pod 3 ran as node 1003, stopped cleanly, and lost its data volume. It then exited at every start, and its image has no shell with which to delete the note.

**Cause.** With no key a pod tries its first number, 3. The note named 1003, and a note of another node was an error.

**Fix.** A node with `--secret` starts beside any note of its own ordinal, and leaves it there. It takes the note once it has that number. A note is still used only by the node that it names, and only once.
Starting from the note's number was not built: a note exists only after a clean stop, so the other way is needed anyway.

**Siblings.** The note of a removed node 1003 stopped its successor 2003, and that of an earlier installation stopped a new cluster's pod. Both are the same rule.

**Cost.** None. A node with another ordinal is still told that it shares the file.

**Test.** `TestAnOrdinalStartsBesideTheNoteOfAnotherOfItsNumbers` in `cmd/readgate`.
