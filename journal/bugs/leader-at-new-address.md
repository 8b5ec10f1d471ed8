# leader-at-new-address

Status: fixed.

**Found by** the independent test of hosts and their replacement, by a model.

**How it showed.** A node whose `address` had changed won the election, logged `leading`, and gave 503 for as long as it led. A single node never served again.

**Cause.** A leader learns that it leads, and gets its own report, from a heartbeat to itself. It sent heartbeats only to the addresses in the map and the seeds, which had the old one.

**Fix.** A node always sends its heartbeat to itself too.

**Siblings.** Peers that still have the old address learn the new one from any message of the node. `up` hid the bug, since it gives every node its own address as a seed.

**Cost.** Ten messages a second within a process that is no member.

**Test.** `TestANodeLeadsFromANewAddress` in `internal/node`.
