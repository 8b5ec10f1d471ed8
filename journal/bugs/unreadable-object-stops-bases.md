# unreadable-object-stops-bases

Status: fixed.

**Found by** the independent test of backups, by a model.

**How it showed.** One segment gave EIO. The follower warned every 10 s, took no more bases, and told the cluster that its backup was under a second old. The latest moment could not be restored.

**Cause.** Every error of a read was put down to the link, and ended the keeper's step before it asked whether a base was due. The tail reported the age by itself, on a flag that was set before anything had been read.

**Fix.** The store tries a download three times, and lists the place after each failure. If the list works each time, the object is unreadable, which counts as damage. A base that is due is taken whatever the check says.
Only a new goroutine, the checker, reports the age: see [the design](../backup-health.md).

A restore leaves out each object that turns out damaged, and looks for another chain. Before, it tried three bases at most, and never a second follower's sound segment.
An object that is written over is read again at the next list, by its ETag or its time.

**Cost.** A store that lists but serves no download, as with credentials that may only write, makes every base look damaged. None can be dropped then, so the time between them doubles, up to an hour.
After a start the age grows until the follower has read the newest base and its segments.

**Test.** `TestAnObjectThatCannotBeReadIsAGapAndIsMended` and `TestAnObjectThatIsWrittenOverIsReadAgain` in `internal/cli/transfer`, and `TestARestoreGoesRoundEveryObjectThatItCanDoWithout` in `internal/cli/continuous`, failed before.
