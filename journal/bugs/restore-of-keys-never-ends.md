# restore-of-keys-never-ends

Status: fixed.

**Found by** the independent test of the operators' tools, by a model.

**How it showed.** With syncs of 110 ms, a backup with 2,000 keys could not be restored. Each batch got 503 after 25 s, and was sent again from its start.

**Cause.** A batch's keys were submitted one partition after the other, so it took up to 256 rounds.

**Fix.** They are submitted together, and share rounds.

**Siblings.** A batch's shards were compared side by side and written in one commit already. Reading this code showed one more fault, which I did not run: a submission of keys that the leader shed,
with its log at the budget, was taken for a success, so those keys could have run again. It is now an error, and the batch is sent again.

**Test.** `TestABatchOfKeysIsRestoredInTimeWhenRoundsAreSlow` in `internal/server/operator`.
