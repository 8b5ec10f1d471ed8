# replay-hides-older-read

Status: fixed.

**Found by** the independent test of the fixes to parallel refusals, by a model.

**How it showed.** Bob fetched a budget, and Ann lowered its limit. While a slow commit of Bob's was in flight, his add with a `version` was rejected, he fetched and added again, and the rejected add was replayed. The slow commit was accepted. After a fork and a join, a slow patch erased Ann's confirmed write.

**Cause.** `e5c813c2`, the fix of [sibling-stales-refusal](sibling-stales-refusal.md), marked the replay's read by giving it an `AsOf` of 0. That put it in the view of every earlier commit, and before older versions. It was taken for the oldest read, so the stale one was not checked.

**Fix.** That part of the commit is undone: the mark, and the excuse that needed it. A replay's read has its true `AsOf` again.

**Cost.** sibling-stales-refusal, a needless rejection, was open again until it got a flag of its own.

**Test.** `rule11-replay-hides-no-older-read.txt` in `internal/gateway/testdata` has the stale accept. The case with a join was run on real processes.
