# A full place never gets the base that it needs

Status: fixed.

**Found by** killing the follower during its first base, in a folder with room for one and a half.

**How it showed.** The unfinished file stayed, though it was over five minutes old, and every new base failed for want of room. So there was never a backup.

**Cause.** The follower removed unfinished uploads and old objects only once it had found the latest moment sound. A place with no base, or with a gap, was never cleared.
A place that stays full for longer than the cluster's history has such a gap, so its old bases would have stayed for ever too.

**Fix.** Unfinished uploads are removed at every look. Old objects are dropped whenever the newest base has been read back, with a gap or without.

**Test.** `TestAFullPlaceIsClearedForTheBaseThatEndsAGap` in `internal/cli/transfer`.
