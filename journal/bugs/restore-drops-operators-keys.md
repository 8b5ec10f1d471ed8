# restore-drops-operators-keys

Status: fixed.

**Found by** reading the order of a backup's records. The test below then failed in two runs of five.

**How it showed.** Epoch 0 was retired, an operator then wrote with an `Idempotency-Key`, and the cluster was backed up and restored. The same request ran again.

**Cause.** A backup has a partition's keys first, and its retired epochs last. The restore replayed the retirement, which drops the epoch's tombstones. But epoch 0 goes on getting keys after it is retired.

**Fix.** A retirement that comes from a backup keeps epoch 0's marks. Putting it first in the file would not do, since a restore sends its records side by side.

**Test.** `TestEpochsOutliveARestore`, and `TestARestoredRetirementKeepsLaterKeys`, which has the bad order every time.
