# rclone-move-forgives-deleted

Status: fixed.

**Found by** the independent test of the front ends, by a model.

**How it showed.** bob read a task, and ann took it. His `rclone moveto`, `move` or `delete` of it ended with success and no output, and his result was then accepted with no rejection.

**Cause.** rclone's HEAD of a missing object, and its listing of the folder of that name, [counted as a fetch of the absence](rclone-cannot-read-absence.md). Every command whose source is one object begins so, and takes the empty folder for nothing to do.

**Fix.** If the session's read of the object is stale, that listing gets 410 `ObjectDeleted`, at each of rclone's attempts. So the command fails, with the news in its error. Only that answer is a fetch, and [it helps only once the run has ended](../tool-runs.md).

To delete the special case would leave rclone no way through, since it never sends a GET for an object that is gone. A 404 would pass for an empty folder where the name is a copy's destination.
To count the absence only after a rejection needs a record of rejections, and the move after it would still succeed in silence.

**Cost.** `rclone cat` of such an object fails once, where it printed nothing. Its listing costs a look at the session's reads. Behind an HTTP proxy only the first attempt fails, so the news is in the log of a run that succeeds.

**Test.** `TestRcloneFailsOnAnObjectThatHasGoneSinceItWasRead` in `internal/server/httpapi`.
