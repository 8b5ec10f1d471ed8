# twin-proves-old-disk

Status: fixed.

**Found by** an independent test on real processes, by a model.

**How it showed.** One member was down. A copy of another's directory was started on a second host, and waited beside its original, which went on committing. The third member then booted from a snapshot while the original was cut off.
The copy answered in the original's place, and version 1 was served where 25 had been acknowledged. Nobody had vouched.

**Cause.** A disk learns that it is old from a peer's reply, and a host that waits gets only refusals. So the copy still claimed its member ID when it was at last heard, and by then no peer remembered the original any further along.

**Fix.** A refusal says how far the node's disk has been, as a reply does. A node stores that its disk is old, so that this outlasts a reboot, until it takes or resumes a member ID.
The copy then lacks the voter's ID and is not at its [seat](../hosts.md#seats), so its reply counts toward no proof.

**Options that lost.** A host away from its seat could count only once it has proved its own disk. But it would take that proof from the same old disk.
It could count only after a vouch. Then a power cut and one new address would stop a sound cluster, and an old copy at the member's own address would still count.

**Siblings.** A copy that has never met a peer who knows better is an old disk like any other. It looks like the member itself after a move, and beside a second old disk it is [KB4](KB4.md).

**Cost.** One more sync when a node learns that its disk is old.

**Test.** `TestAWaitingCopyProvesNoOldDisk` in `internal/node`, with and without a reboot of the copy. Both cases failed before. The tester's script passes.
