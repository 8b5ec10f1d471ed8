# stalled-pair-disowns-both-disks

Status: fixed.

**Found by** a tester's attempt to break the fix of [stalled-host-keeps-its-number](stalled-host-keeps-its-number.md), by a model. That fix exposed it.

**How it showed.** Both disks of a two-node cluster stalled, and a new host was joined for each. When the disks answered, each original took its own for an old copy, and nothing was served until both were vouched for.

**Cause.** Each stalled host gave the other's place to its new host. That is [pair-splits-with-two-new-hosts](pair-splits-with-two-new-hosts.md) without a cut.

**Fix.** That bug's fix keeps the empty hosts waiting. Also, a node whose own disk has stalled no longer counts a peer's stall as silence, so a stall of shared storage does not act as a cut.

**Cost.** None.

**Test.** `TestTwoNodesWhoseDisksBothStallKeepTheirPlaces` in `internal/node`, which failed before beside empty hosts. The tester's script and its control pass.
