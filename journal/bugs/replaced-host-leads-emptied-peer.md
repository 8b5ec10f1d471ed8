# replaced-host-leads-emptied-peer

Status: fixed.

**Found by** an independent test of the fixes for hosts, by a model.

**How it showed.** A and B were a pair, in a cluster of two or while a third node was away. B's host was replaced by N, with a rightful vouch. Later A rebooted with an empty data directory, reached no current node, and B's old host was switched on.
In 4 s the two served the data from before the replacement. With three nodes there were two leaders, and A's side lost its commits. With two the old history won, and N exited.

**Cause.** Old B still has the voters A and B. Only A could tell it otherwise, and A's record that B is barred was in its data directory. So A learned the voters from B, and resumed as one of two that has lost its disk may.

**First fix.** A node keeps the keys and numbers that it bars in `seeds.barred`, beside its file of seeds, and starts with them. A then ignores B and waits for N, after which B is told and exits. At first the file's bars went into the roster, which caused [another bug](emptied-node-bars-sound-member.md).
The file names its cluster, so a new or restored cluster in the same home ignores it. It has a checksum, since a wrong number would have it ignore a sound peer. Damage, or a write that fails, is logged and stops nothing. The nodes of `up` have no keys and no such file.

**What lost.** These were weighed, and not built.
- An emptied node could wait until all its seeds answer. Then an emptied node of a pair would never resume while the third is down, which is why they are a pair. And N may have B's address.
- Refusing to start with a damaged file would make an outage of each such damage, and would not cover a file that is gone.

**What that left.** A keeps its key and has no record of the bar. Its whole home was put back from before the replacement, the file was lost or could not be written, or the data was lost within about 0.1 s of the bar.
Or there is no key to list: the cluster has none, the new host has the old one's, or the old host never ran format 6. A and B then see exactly what they see when one of two loses its disk.

**Second fix.** One of a pair that has forgotten now waits for a vouch, also while the pair is one half of a joint configuration. We had turned that down at first, because the operator is asked for a word that is wrong in just this case.
But the operator knows which hosts were replaced, and the node does not; its status now says what to check. The same wait stops [empty clones on both sides of a cut pair](vouch-or-founder-beside-another-host.md).
Nodes that have no keys and reach each other only on loopback, as those of `up` do, have no second host, and still resume unaided. So does a node whose note has survived, since that has the tenures which it granted.

**Cost.** A vouch for each lost disk of a pair, and one small file. Putting back every node's data directory no longer undoes a replacement or a removal, unless these files are deleted too.

**Tests.** `TestAnEmptiedNodeOfTwoRefusesTheHostThatWasReplaced` in `internal/node` and `TestANodeThatHasLostItsDataStillRefusesAReplacedKey` in `cmd/readgate` fail without the fix. `TestBarsAreReadOnlyWholeAndInTheirOwnCluster` in `internal/cli/enroll` covers the file.
`TestAnEmptiedNodeOfTwoThatHasLostItsBarsServesNoOldData` failed before the second fix.
