# busy-folder-starves-rclone

Status: fixed.

**Found by** the independent test of the fixes to S3 tools and to hosts, by a model.

**How it showed.** A teammate created a file every 3 s. An agent that thought for 4 s, listed with rclone and uploaded at once never got through.

**Cause.** [A listing that may be hidden](../tool-runs.md#a-listing-that-may-be-hidden) needed a rejection after the folder's last change.

**Fix.** A node remembers which listings its rejections have named. Any rejection for the stale listing will do.

**Cost.** That is known only at the rejecting node. An agent that changes nodes, in a folder that changes faster than it thinks, is rejected until it lists at a node that has rejected it.

**Test.** `TestARejectedToolListsAgainThoughTheFolderHasChangedSince`.
