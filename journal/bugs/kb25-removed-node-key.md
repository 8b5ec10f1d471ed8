# kb25-removed-node-key

Status: fixed, but open for a host that has heard from no peer.

**Found by** the project, which documented it. The independent test of hosts, by a model, showed it on real processes.

**How it showed.** A removed node was started again with its `node.pem` and an admin token of its own. It read and overwrote shards.

**Cause.** A peer was admitted for who had signed its certificate. Nothing compared its number with the removed ones.

**Fix.** The transport takes the number and the key from the certificate, and refuses a removed number or a replaced key. It cuts open connections within 0.1 s of learning that. Every node stores the list, so it holds from a start on.
The refused node is told why. It exits with 1, or with 0 if it was running when it was removed.

**Siblings.** A replaced host's key. So `join` with a node's own number now also revokes its last key.

**What is left.** A host with neither data nor `seeds.barred` admits a barred key until it has heard from a peer, which takes one heartbeat if any is up. It holds nothing until then.
No node can close that. In one history node 1 was removed, and in the other it is the only peer that is up, and has the data. A new host has the same secret in both, and hears the same from node 1. In the second it must listen.

**Attempt.** A build had an empty host that has seeds admit only those addresses, until one had answered. The marked test still failed, since its removed node is the seed.
And on three real nodes, a replacement whose only seed had gone was not ready after 15 s. Without the change its peers found it within a second. So it was not kept.

Two other designs were weighed, and not built. To wait for a second node's word leaves a host of a small cluster out for ever, and two removed keys would pass it.
Keys that expire would need the authority on a running node, and would keep a cluster from starting after a long stop.
The operator can close it: after a rotation no host from the new secret admits an earlier key. A rotation used to sign the nodes' keys again, and [now replaces them](node-keys-outlive-rotation.md), with the admin token that every host has.
A host that was replaced before format 6 left no record of its key.

**Cost.** A removed node no longer serves agents as a gateway until it is stopped.

**Tests.** `TestABarredHostIsRefusedAndExits` in `cmd/readgate`, `TestABarredKeyLosesItsConnectionsAndIsToldWhy` in `internal/net/transport`, and `TestARemovedNodeLeavesAndStaysOut` in `internal/node`.
`TestAHostWithARemovedOrForeignKeyNeitherReadsNorWrites` in `cmd/readgate` sends the report's requests. They succeed while the key is admitted, and a host with another cluster's key must stay up and refuse them.
`TestANewHostThatHasMetNoPeerRefusesARemovedKey` in `cmd/readgate` is marked as a known bug, and also shows the cure.
