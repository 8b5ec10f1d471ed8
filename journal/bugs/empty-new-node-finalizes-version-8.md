# empty-new-node-finalizes-version-8

Status: fixed.

**Found by** the independent test of upgrades, by a model, minutes after [version 8 was dropped](../version-10.md), which caused it.

**How it showed.** A cluster ran release 9, and had not been finalized. A node started this build on an empty disk, never joined, and named no cause. Its operator went back to release 9 on that directory.
The whole cluster then moved to version 9 unasked, and a node of release 8 exited. Nothing was lost.

**Cause.** The hellos of release 9 name 8, finalized or not. So an empty directory passed the canvass beside any of them, and was labelled 9. Release 9 takes a peer that speaks 9 for proof of a `finalize`.

**Fix.** The canvass goes one step past the hellos. A peer that has taken ours answers an introduction, and so speaks 9. An empty directory waits, and says why, while it has met peers and none of them does.
The message no longer prints a hello's number, which is one below the release.

**What lost.** A label of 8 for an empty directory. The node would store bytes of 9 under it.

**What is left.** A node that reaches no peer labels its directory, since a founder must.

**Tests.** `TestACanvassTellsWhetherTheLastReleaseIsFinalized` and `TestANodeWaitsForEarlierBuildsAndForOneLater`. The tester's script uses the real releases 8 and 9.
