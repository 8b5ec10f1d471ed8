# absent-node-leaves-old-deletes-uncovered

Status: fixed.

**Found by** an independent test of [the trash](../trash.md) on five real nodes of both builds, by a model. No release had it.

**How it showed.** Two nodes were upgraded, and the first of them was killed. An S3 delete through an old node was not in the trash a minute later, though the second was up. It arrived only when the first came back, which looks back ten minutes and needs the version to be in the history still.

**Cause.** The upgraded node with the lowest ID copied what old nodes deleted, whether it was up or not.

**Fix.** Silent nodes are passed over. Two may then copy at once, which is harmless: an entry is written only if its name has never been used.

**What is left.** While no upgraded node is up, nothing is copied.

**Test.** `TestTheTrashGetsWhatANodeOfVersion8DeletesWhileAnUpgradedNodeIsDown` in `internal/node` failed before.
