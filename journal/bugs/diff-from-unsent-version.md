# diff-from-unsent-version

Status: fixed.

**Found by** the independent test of the read rules, by a model.

**How it showed.** A session that had only a HEAD of a version, and then ten later GETs, was served a diff from that version.

**Cause.** Two merged reads kept the older's version, and the newer's mark of having been sent.

**Fix.** The mark is taken over only if the versions are equal. The script now gets the whole content.

**Siblings.** The summary that a cancellable fetch keeps never has the mark.

**Cost.** None: the merged read is stale, so it permitted no write anyway.

**Test.** `TestMergedReadsAreNoBaseForADiffUnlessThatVersionWasSent` in `internal/node`.
