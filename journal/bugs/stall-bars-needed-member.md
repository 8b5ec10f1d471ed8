# stall-bars-needed-member

Status: fixed.

**Found by** a tester's attempt to break the fix of [stalled-host-keeps-its-number](stalled-host-keeps-its-number.md), by a model. That fix caused it.

**How it showed.** A second host waited with member B's number. B's disk stalled, and the third member died. When B's disk answered, B exited as replaced, and nothing was served until the third returned.

**Cause.** A stalled member keeps a leader in office. The leader counted the stall as silence, and so took the second host's report at once, and proposed a map that barred B's key. B's own acknowledgement later committed it.

**Fix.** The leader takes another host's report only 2 s after the last that it took from the first, stalled or not. It has been dropping the stalled host's messages for that long, so it is still in office only if the others are a majority. That is exactly the case of a host that is cut off.

**Siblings.** As with a cut, the third member may still die in the moment at which the map is proposed, or before the new host has its vote. That is a loss of two members of three.

**Cost.** The replacement of a stalled host takes 2 s longer.

**Test.** `TestAStalledHostIsNotReplacedWithoutAMajorityOfTheOthers` in `internal/node`, which failed before. The tester's script passes in both forms, and so does its control.
