# copy-past-its-record-takes-over

Status: fixed.

**Found by** the independent test of the fixes to backups, by a model. The test below was written from its description, and the original case was not run again.

**How it showed.** A copy of a cluster ran until its record no longer reached the end of its original's place. Its follower was then let in, reported a gap, and stored a base.

**Cause.** A cluster that could not compare the place's last commit was believed.

**Fix.** A follower starts only on proof. So that an honest one needs no record for that, it has the cluster commit a mark of each object's name before it stores the object.
That commit comes after all that the object has, so a cluster with the mark has that history. An object with no mark, such as one of d6ae0848, is proved by the record as before.
With neither, the follower exits, and names `--continue-after` with the place's last position. That word holds for no other end, so it does no harm in a supervisor's file.

**What lost.** Refusing every follower that has been away for longer than the record is simpler, but at the peak that is 45 minutes. The follower's reports cannot serve as marks: they come after the upload, and name no place.

**Cost.** One small commit for each object. The cluster keeps [60 marks](damaged-marks-stop-all-followers.md), so a follower may need the flag if another has been restarted about thirty times while it was away.

**Test.** `TestOnlyTheOriginalGoesOnFromAPlaceThatEndsBeforeItsRecord` in `internal/cli/transfer` failed before.
