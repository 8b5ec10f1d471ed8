# revert-erases-short-pasted-line

Status: fixed.

**Found by** the independent test of the fixes to undo and to writes, by a model.

**How it showed.** A line of under five words, or one in Japanese, was cut from one list and pasted into another. The revert erased it.

**Cause.** A short line counted only as one piece among many, and text without spaces as one word.

**Fix.** Any whole line that has left one of the session's shards and is new in another links them. An ideograph is a word.

**Cost.** A heading that one shard has lost and another has gained links them too, which can leave a shard needlessly.

**Test.** `TestARevertKeepsAShortLineThatWasCutAndPasted` in `cmd/readgate`.

**Since then** the command has stopped comparing texts, and those tests have gone with that. What it replaces is in [the trash](../trash.md).
