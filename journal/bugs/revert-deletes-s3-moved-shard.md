# revert-deletes-s3-moved-shard

Status: fixed.

**Found by** the independent test of everyday use, by a model.

**How it showed.** A session moved a task as `aws s3 mv` does, by a copy and then a delete. Another agent used the old name again. `revert --session` deleted the new name, which was the only copy, and exited with 0.

**Cause.** A move was known by its shape: one commit that deletes one shard and writes another.

**Fix.** Shards are also linked by their text, whatever commits carried it. [moves](../moves.md) has the rule and the options that lost.

**Siblings**, all of which lost the text too: a delete and then a write; a text that is changed on the way; a move through a third name; a cut from one list and a paste into another; a copy whose source another session deletes.

**A failed attempt.** Equal tasks were first paired by the nearest commit. In a run of copies and deletes, each delete is as near to the next copy as to its own, so the wrong copy was kept. Names that end alike now go first, and a copy is paired once.

**Cost.** The preview downloads each changed shard's versions, and the inputs of each commit that created one.

**Test.** `TestARevertKeepsTextWhoseSourceIsLeftHoweverItWasMoved` and `TestEqualTasksAreLinkedInPairs` in `cmd/readgate`; the tests of `internal/cli/overlap`.

**Since then** the command has stopped comparing texts, and those tests have gone with that. What it replaces is in [the trash](../trash.md).
