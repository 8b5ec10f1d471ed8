# pair-splits-under-one-name

Status: fixed.

**Found by** a tester's attempt to break the fix of [pair-splits-with-two-new-hosts](pair-splits-with-two-new-hosts.md), by a model.

**How it showed.** A cluster of two nodes with DNS names was cut in two. On each side a new host was joined with the other's number and name, and that side's resolver was pointed at it.
Both sides served with no vouch, and both accepted a write on one version.

**Cause.** An empty disk resumed its member ID unaided if the map had the node at its address. But a name can lead to another host on each side of a cut.

**Fix.** The map must also have the host's key. A host with a new key waits for a vouch, as one at a new address does. The key is compared with the map's, and not the roster's, which takes in a new map only at the next message.

**Siblings.** The same rule covers the pair that is left of three. Hosts that have the same name and the same key, or none, cannot be told from a member whose disk was emptied: see [vouch-or-founder-beside-another-host](vouch-or-founder-beside-another-host.md).

**Cost.** A host of a pair that is joined anew takes one more command, even under its old name. One that keeps its key and loses only its data directory takes none.

**Test.** `TestANewHostUnderTheNameOfOneOfTwoWaitsForAVouch` in `internal/node`, which failed before.
