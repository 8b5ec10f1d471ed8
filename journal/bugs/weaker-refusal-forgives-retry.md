# weaker-refusal-forgives-retry

Status: fixed.

**Found by** the independent test of the fix of [second-refusal-forgives-retry](second-refusal-forgives-retry.md), by a model.

**How it showed.** An add got 422, which is a read of the whole shard, and its agent sent a plan to a node that was then lost. A refusal that tells less, such as `out_of_bounds`, replaced that read, and other work was accepted. Only then did the shard change. The retry passed, 9 times of 9. Release 9 does the same.

**Cause.** An accept that was judged by the [forgiven reads](../endings.md) ended them all. That is sound if each is stale, or has a successor that is stale whenever it is. This one was current, and its successor did not cover it.

**Fix.** Such a read is marked. It outlasts an accept that lacked a witness, unless that writes its shard or repeats its operation. It waits for `finalize`. The script shows 0 of 9.

**Tried, or not built.** Keeping the whole list needs no new field in the decision. But it would keep the fact that an accepted take has ended, and carry the count of setbacks on.
Keeping the marked reads with the list's one age would make every later read seem older than a restart, for good. So the later ones have an age of their own.

**Siblings.** The shard that a take's `name_in_use` named, and an `unread_target` that an add's answer replaced.

**Cost.** After a restart such a read stays until it goes stale, which costs one attempt, or until its shard is written. Meanwhile each commit with a key takes another look at its session.

**Test.** `TestReadThatNoOtherStandsForOutlastsAnAccept` and `TestReadThatOutlastsAnAcceptMakesNoLaterOneCount` in `internal/node`.
