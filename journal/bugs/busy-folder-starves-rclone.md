# busy-folder-starves-rclone

Status: fixed.

**Found by** the independent test of the fixes to S3 tools and to hosts, by a model.

**How it showed.** A teammate created a file every 3 s. An agent that thought for 4 s, listed with rclone and uploaded at once never got through.

**Cause.** [A listing that may be hidden](../tool-runs.md#a-listing-that-may-be-hidden) needed a rejection after the folder's last change.

**Fix.** A node remembers which listings its rejections have named. Any rejection for the stale listing will do.

**Cost.** Until version 8 that is known only at the rejecting node. Afterwards [the others ask it](election-passes-for-rejection.md).

**Test.** `TestARejectedToolListsAgainThoughTheFolderHasChangedSince`.
