# old-version-given-up-for-a-node-that-is-down

Status: fixed.

**Found by** a tester, a model, which read the code and listed it as a lead.

**How it showed.** Two replicas lacked the body of an old version, and the third, which had it, was down. When that came back the two never fetched it, so the version stayed on one disk until they restarted.

**Cause.** A replica [stops asking for an old version](old-versions-not-copied.md) once all that are up lack it, so that a dead node holds up no rebuild. It then forgot the version.

**Fix.** Such a version is shelved. It holds up no move and no readiness, but counts as missing again once every replica of the partition can be asked.

**Siblings.** If the absent node is replaced, its copy still goes with it. Nothing tells it from a node that is gone for good.

**Cost.** A node is not ready for a moment when the absent one returns, while it asks again.

**Test.** `TestAnOldVersionIsFetchedOnceItsOnlyHolderIsBack` in `internal/node` failed before.
