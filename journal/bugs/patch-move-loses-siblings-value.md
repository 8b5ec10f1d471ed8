# patch-move-loses-siblings-value

Status: fixed.

**Found by** the independent test of parallel calls and connectors, by a model.

**How it showed.** A session sent two patches at once. One appended to `/draft/owners`. The other moved `/draft` to `/final`, and set `/final/owners`. Both got 200, and the appended item was gone.

**Cause.** The check of [parallel-patch-loses-member](parallel-patch-loses-member.md) looked up each operation's `path` in the texts from before the whole patch. A path that a move or a copy had made was absent in both, and so seemed unchanged.

**Fix.** The operations are made one by one on both the text that was read and the newer one. Each is compared where it is about to overwrite or remove. A move takes the difference along. A `test`, or an operation that sets the value which is there, leaves it for later operations to meet.
Rejecting every move of a changed value would have been simpler, but such a move loses nothing.

**Cost.** Such a patch is applied twice more. If a move fits only the newer text, a later operation on the moved value gets `stale_read`.

**Test.** `TestAChangeIsFollowedWhereAPatchMovesIt`.
