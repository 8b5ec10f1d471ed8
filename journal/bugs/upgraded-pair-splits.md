# upgraded-pair-splits

Status: fixed.

**Found by** a tester's attempt to break the fix of [pair-splits-under-one-name](pair-splits-under-one-name.md), by a model.

**How it showed.** A pair was stopped for the upgrade to format 6, and was cut in two before it started again. Each side joined a new host under the other's name and number. Both served with no vouch, and both accepted a write on one version.

**Cause.** A host's key was compared only with a recorded one, and a pair records none until both nodes have run format 6.

**Fix.** A key that was made in format 6 is even, and is recorded at its host's first report. So beside a record with no key it is another host's, and that host waits for a vouch.
The first map has no key for node 0, but node 0 records it while it is the only voter.

**Siblings.** The leader's rule that it does not bar a voter that it needs uses the same comparison. A new host whose key was made by an earlier release cannot be told from the old one until the map has a key, like the empty clones of [vouch-or-founder-beside-another-host](vouch-or-founder-beside-another-host.md).

**Cost.** A host that was joined with this release, but has only run an earlier one, needs a vouch if it is one of two and loses its disk during the upgrade.

**Tests.** `TestAPairWithNoRecordedKeysTellsANewKeyFromAnOldOne` in `internal/node`, which failed before. `TestAHostOfAFormingClusterThatKeepsItsKeyLosesItsDiskUnaided` holds the other side.
