# parallel-patch-loses-member

Status: fixed.

**Found by** the review of the manual against the promises, by a model.

**How it showed.** A session sent two patches at once that set one member. Both got 200, and one value was lost. Two PUTs would have got 200 and 409.

**Cause.** Rule 12 made the second patch on the newer text, whatever the first had changed.

**Fix.** The gateway compares each value that the patch sets or removes in three texts: the one from before the parallel commits, the newer one, and the result. If the value changed both times, the patch gets `stale_read`.
Treating every patch as a whole write would have been simpler, but would reject the usual case of two tool calls that set different members.

**Cost.** Such a patch loads and parses one more version. It is rejected if that is no longer kept, or if the comparison is over a patch's limits. Other commits pay nothing.

**Test.** `rule12-parallel-patches.txt` in `internal/gateway/testdata`, and `TestAPatchClashesOnlyWithAChangeThatItThrowsAway`.
