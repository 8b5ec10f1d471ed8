# kb25-removed-node-key

Status: fixed.

**Found by** the project, which documented it. The independent test of hosts, by a model, showed it on real processes.

**How it showed.** A removed node was started again with its `node.pem` and an admin token of its own. It read and overwrote shards.

**Cause.** A peer was admitted for who had signed its certificate. Nothing compared its number with the removed ones.

**Fix.** The transport takes the number and the key from the certificate, and refuses a removed number or a replaced key. It cuts open connections within 0.1 s of learning that. Every node stores the list, so it holds from a start on.
The refused node is told why. It exits with 1, or with 0 if it was running when it was removed.

**Siblings.** A replaced host's key. So `join` with a node's own number now also revokes its last key.

**What is left.** A node on an empty disk admits a barred key until it has heard from a peer, which takes one heartbeat. It holds nothing until then. A host that was replaced before format 6 left no record of its key.
Every host also has the admin token, which is not a node's key and has to be [changed by hand](../../docs/access.md).

**Cost.** A removed node no longer serves agents as a gateway until it is stopped.

**Tests.** `TestABarredHostIsRefusedAndExits` in `cmd/readgate`, `TestABarredKeyLosesItsConnectionsAndIsToldWhy` in `internal/net/transport`, and `TestARemovedNodeLeavesAndStaysOut` in `internal/node`.
`TestAHostWithARemovedOrForeignKeyNeitherReadsNorWrites` in `cmd/readgate` sends the report's requests. They succeed while the key is admitted, and a host with another cluster's key must stay up and refuse them.
