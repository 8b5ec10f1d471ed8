# sweep-deletes-others-files

Status: fixed.

**Found by** the review of the code, by a model.

**How it showed.** By reading, and then in a test: a `.gitkeep`, or the unfinished file of a tool that was copying the place, was deleted once it was 5 minutes old.

**Cause.** The sweep took every name that starts with a dot for an unfinished upload. In a bucket it aborted anyone's old upload under the prefix.

**Fix.** It takes only a dot, the name of a base or a segment, and a number. In a bucket it takes only uploads with such an object's name.

**Test.** `TestSweepTakesOnlyOurUnfinishedFilesThatHaveStoppedGrowing` in `internal/storage/objects`. It and one other test had made up names for unfinished files, and now use real ones.
