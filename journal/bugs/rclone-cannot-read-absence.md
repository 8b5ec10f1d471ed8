# rclone-cannot-read-absence

Status: fixed.

**Found by** tracing rclone's commands on a cluster, by a model.

**How it showed.** Once an object that its session had read or listed was deleted, every write got `StaleRead`, whatever the agent ran.

**Cause.** Only a GET's 404 replaces a read. rclone sends a HEAD first, and after a 404 it lists the folder of that name instead.

**Fix.** That HEAD and that listing, on one connection, record a fetch of the absence. Counting every 404 of a HEAD would be wrong: rclone begins each write with one, so a blind retry would bring the object back.

**Cost.** Copying files into a folder that has the deleted object's name looks the same, and clears that read too. So did a move or a delete: see [rclone-move-forgives-deleted](rclone-move-forgives-deleted.md), which changed this fix.

**Test.** `TestRclonesOwnRetryClearsNoStaleRead` in `internal/server/httpapi`.
