# second-host-still-proves-old-disk

Status: fixed.

**Found by** the independent test of the fixes to hosts and starts, by a model.

**How it showed.** An empty host waited with a live node's number, as after a mistyped `--id`. One member missed some commits, and another booted from a snapshot while the real holder of the number was cut off.
The cluster served version 1 where 23 had been acknowledged, with no vouch.

**Cause.** A reply from an unrecorded address was left out of a proof only if its host had a log. An empty one passed for the member that has lost its disk.

**Fix.** Such a reply never counts, unless the host has the voter's member ID. An empty second host beside a member that is cut off, and a true replacement of a member that is lost, send the same replies, so both now need an operator's word.

**Siblings.** An empty host at the recorded address still counts, as a member whose disk was emptied must. The exploration has no old disk beside a second host, and was not extended.

**Cost.** If a member is replaced at a new address while the others have rebooted, they need a vouch. `TestAReplacedHostIsRefusedAndStops` ended in that state, and now gives one.

**Test.** `TestAnEmptySecondHostProvesNoOldDisk` in `internal/node`.
