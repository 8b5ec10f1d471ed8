# only-copy-set-aside

Status: fixed.

**Found by** the independent test of hosts and membership, by a model.

**How it showed.** In a cluster of two nodes and one replica, a blank `node.json` made a node set its intact database aside "to copy the data from peers", which had none of it. A second such start deleted what the first had set aside.

**Cause.** Any seed other than the node's own address was taken for a peer that has the data. And `damaged/` had room for one set of files.

**Fix.**
- A node sets files aside only if its directory has the file `REPLICATED`. It writes that once it sees its cluster formed with two replicas or more. The file is empty, so damage cannot make it lie. Without it the node exits with 1, names the damage and says what to do.
- Nothing in `damaged/` is ever deleted. A name that is taken gets a number.
- Damage that a start finds in the database sets only the database aside. The log, and with it the member's promises, stays.
- A node that lacks partitions which no other node holds logs it, and gives the reason `partitions_lost`.

**Options that lost.** Asking the peers would be the most direct proof, but after a loss of power they have no map until they have heard from this node, and each would wait for the other.
Mending the label from the flags would claim another cluster's directory whose label is damaged. The message says instead that deleting the label mends it, which leaves that word to the operator.

**Siblings.** A missing `raft/` on such a node opened as an empty log and waited for ever. It is now refused too.

**Cost.** A directory of an earlier format gets `REPLICATED` when it first serves, so damage at that very first start needs an operator. Repeated damage fills `damaged/` until an operator deletes it.

**Tests.** `TestTheOnlyCopyIsNeverSetAside` and `TestADamagedNodeWithPeersHealsAndDeletesNothingThatItSetAside` in `internal/node`, each with six kinds of damage; both failed before. `TestANodeThatHasLostTheOnlyCopySaysSo`. The report's script passes.
