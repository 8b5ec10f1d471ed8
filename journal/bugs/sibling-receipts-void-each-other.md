# sibling-receipts-void-each-other

Status: fixed.

**Found by** the independent test of parallel commits, by a model.

**How it showed.** Two writes of one turn were each rejected with the same changes, and each was sent again with its own receipt. Both were rejected in every round, though nobody else wrote.

**Cause.** A session has one offer, and each rejection drew a new ID for it.

**Fix.** If the open offer shows just the same subjects at the same versions, the new one keeps its ID. It is still recorded, since the second rejection has decided the first one's reads.
An ID made from the versions alone would also have served rejections that are in flight together. But it would revive a receipt that a cancellation had ended. Of two such rejections the later receipt holds, and its echo lets both calls through.

**Cost.** None.

**Test.** `receipts-of-one-turn.txt` in the gateway's scripts, which also shows that a receipt never stands for newer changes, or for more.
