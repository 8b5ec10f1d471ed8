# replaced-host-proves-old-disk

Status: fixed.

**Found by** the independent test of hosts and their replacement, by a model.

**How it showed.** A replaced host came back and ran. Later one member booted from a snapshot while the real successor was cut off. The old host's reply completed its proof, and 20 acknowledged commits were gone.

**Cause.** A reply counted by its node's number. The old host did not keep the voter's ID, so it passed for the one lost disk that a proof allows. The voter's real disk was sound, and was never asked.

**Fix.** A replaced host's [key](../hosts.md#keys) is barred. Every node stores that, and replies pass it on, so an old disk learns it before its proof is complete.
For hosts with no key, or the same one, there is a second rule: a reply does not count if its sender has a log, lacks the voter's ID, and is not at the address that the cluster has for the node.

**Attempts.** Tenures alone do not help. The old host can take a later one while its successor is silent, just as a new replacement must.
The second rule first dropped such a reply whole. The simulation then found a pair that stayed down after a vouch, since the node did not count its peer as present. The reply is now left out of the proof alone.

**Siblings.** An empty disk at a new address still counts, since that is an operator's replacement, and so the one lost disk.

**Cost.** If all hosts reboot, and one comes back at a new address *and* on a copy from before its last restart, the others ask for a vouch.

**Tests.** `TestAReplacedHostProvesNoOldDisk`, `TestAnOldDiskAtANewAddressGetsInOnceItsPeerIsVouchedFor` and `TestAReplacedHostIsRefusedAndStops` in `internal/node`; the simulation's fault `replaced host lingers`.
