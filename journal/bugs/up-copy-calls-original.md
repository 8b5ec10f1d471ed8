# up-copy-calls-original

Status: fixed.

**Found by** the independent test of the operator's tools, by a model.

**How it showed.** A copy of an `up` directory was started on another port, and the original logged that commits had been lost. When this was repeated, the original logged a second host, and the copy never became ready.
A directory that was only moved to another port logged `ignoring a second host`, though there was none.

**Cause.** The copy has the original's cluster ID, and its map has the original's addresses, so it called them. To each side the other's nodes were second hosts with its own numbers.
The other warning came from the few seconds in which a node that has just started waits to hear each peer at its recorded address. It called that address live without having heard from it.

**Fix.** `up.json` records the ports that the cluster has left, and `up` tells its nodes never to call those. The original does not know the copy's ports, so the two never meet.
The warning is given only once the other host has been heard. Who is admitted has not changed.

**Not done.** Putting the port into the handshake would also keep the two apart, but would shut out a node that was added to an `up` cluster by hand. Such a node is still called by a copy.

**Cost.** A node that is added by hand cannot have an address that the cluster has left.

**Tests.** `TestUpOnAnotherPortLeavesItsFormerPortsAlone` in `cmd/readgate` failed before, for both reasons. `TestUpReturnsToAFormerPort` is beside it.
