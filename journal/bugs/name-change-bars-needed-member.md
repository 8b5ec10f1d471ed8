# name-change-bars-needed-member

Status: fixed.

**Found by** a tester's attempt to break the fix of [stall-bars-needed-member](stall-bars-needed-member.md), by a model.

**How it showed.** Member C was down. B's DNS name was pointed at a new host with B's number, and then back. B exited as replaced, and nothing was served. No commit was lost. A cluster of two nodes did the same.

**Cause.** The leader took a report from the member's own address at once, whatever its key. In the 0.3 s for which it stayed in office it proposed the map that bars B, and B's own acknowledgement later committed that.

**Fix and cost.** Those of [stalled-third-bars-needed-member](stalled-third-bars-needed-member.md).

**Test.** `TestAMemberThatIsNeededOutlastsANewHostUnderItsName` in `internal/node`, which failed before, with two nodes and with three.
