# sync-hangs-on-full-disk

Status: fixed.

**Found by** an independent test of the released build, by a model.

**How it showed.** On a full disk the first pass died with Pebble's message, and the next never ended.

**Cause.** Pebble tries a failed flush again for ever, and its opening waits for that.

**Fix.** Any such failure ends the process with 1 and names the cause. That is as safe as a kill. A full disk is no longer reported as a second sync or as a damaged record.

**Siblings.** Quotas, limits on a file's size, and disks that have become read-only. The nodes' stores had this guard already.

**Test.** `TestASyncEndsWhenItsDiskTakesNoMore` in `cmd/readgate`.
