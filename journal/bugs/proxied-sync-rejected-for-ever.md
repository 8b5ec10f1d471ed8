# proxied-sync-rejected-for-ever

Status: fixed.

**Found by** the independent test of the fixes to S3 tools and to hosts, by a model.

**How it showed.** Under `--behind-http-proxy`, `aws s3 sync` downloaded a new file, and the agent's upload was rejected however often it synced.

**Cause.** A transfer's listing replaces a stale one if its run downloads. Behind a proxy no run is followed, so that was never found.

**Fix.** Where runs cannot be followed, that listing replaces after a rejection, as rclone's does.

**Cost.** There a rejected `sync` passes when it is run again, as the manual already said.

**Test.** `TestATransferThatCannotBeFollowedListsAgainAfterARejection`.
