# new-key-proves-old-disk

Status: fixed.

**Found by** a lead that the fix of [second-host-still-proves-old-disk](second-host-still-proves-old-disk.md) left, by a model.

**How it showed.** One member missed some commits, and another booted from a snapshot. The third was cut off, and its DNS name was pointed at a newly joined, empty host.
With no vouch the cluster served an old version, though the third's disk was sound and had the commits.

**Cause.** A reply from an empty disk counted toward a proof if it came from the member's address. A node that had rebooted knew its peers' addresses, and not their keys.

**Fix.** Every node stores each voter's [seat](../hosts.md#seats), which has both. A reply that lacks the voter's ID counts only if both match.

**Siblings.** An empty directory with the member's own key and address is the member that has lost its disk, and counts. Nodes that `up` starts have no keys, and go by the address.
A directory of format 4 or 5 has no seats until its node has seen a map, so the first start after the upgrade takes replies as the releases did.
A waiting *copy* of the member's directory is [twin-proves-old-disk](twin-proves-old-disk.md).

**Cost.** If a member is joined anew at its old address, and the others reboot before it has got its seat, they need a vouch. They already did if its address was new.
The seats add about 30 bytes for each voter to every heartbeat reply and log record, and each node syncs once more for each new map.

**Tests.** `TestAnEmptyHostWithAnotherKeyAtAMembersAddressProvesNoOldDisk` in `internal/node`, which served the old version before. The exploration now has an old disk beside a twin, and loses a commit if an empty stranger counts.
