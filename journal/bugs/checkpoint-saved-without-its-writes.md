# A checkpoint is saved though its batch could not be built

Status: fixed.

**Found by** a review of the code, by a model. It was never seen in a run.

**Cause.** The steps of a checkpoint were the arguments of one `errors.Join`, which evaluates them all. So the batch was committed even if copying the writes into it had failed. The node then stopped, but its disk could have a checkpoint that lacked them.
Erasing a partition, setting one aside and marking a new directory as replicated had the same form.

**Fix.** `pebbledb.Commit` takes the error of building the batch, and commits only if there is none.

**Test.** `TestACheckpointWhoseBatchCannotBeBuiltSavesNothing` in `internal/replica`. Before, Pebble was handed the broken batch, and the test hung.
