# leader-cut-from-non-members

Status: fixed.

**Found by** the independent test of the core under partial cuts, by a model.

**How it showed.** The leader lost its links to the nodes that are no members, and kept those to the other two. Those nodes answered 503 for as long as that lasted. With 12 nodes, where members hold no partitions, no task got through anywhere.

**Cause.** Only Raft's majority decided whether a leader stayed.

**Fix.** Every node already reports to every member. Each member now says how many nodes it hears, and the leader hands over to one that has heard more for 2 s, if that one's log is up to date.
The leader counts a node that it has heard within 2 s, and the others only within 0.5 s, so a busy leader is not taken for one that is cut off. The counts do not depend on who leads, so under a steady cut the lead settles.

**An option that lost.** The leader could step down whenever it hears few nodes. It cannot tell that from their being down, and would then cause elections that help nobody.

**Siblings.** One lost link is enough, also one to another member. If every member lacks some link, the nodes that the best one does not hear stay out, as nodes that are cut off.
A link that loses only the leader's packets breaks its TCP connections in both directions, so it should look the same; that was not run.

**Cost.** Such a cut stops the nodes behind it for about 4 s. Each report has one more byte.

**Tests.** `TestALeaderHandsOverToAMemberThatHearsMoreNodes` in `internal/node` failed before, and `TestALeaderStaysWhileNoMemberHearsMoreNodes` guards against needless changes.
