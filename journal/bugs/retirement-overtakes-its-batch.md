# retirement-overtakes-its-batch

Status: fixed.

**Found by** a model that read `applyBatch`, and noticed that it treats a cutoff and a retirement differently. No run showed it.

**How it would show.** Epoch 0 is retired again in the same batch of the log as an operator's commit, and just after it. Some replicas then keep that key's tombstone, and others drop it.
Once the key's outcome has expired, a repeat of the command is refused by the first kind and run by the second.

**Cause.** A replica applies a batch in runs of 128 events. It applies a run's other events first, and only then puts its sessions' events in the backlog.
A retirement empties the backlog before it drops the tombstones, and so missed the events of its own run. Nodes hold different partitions, so their runs end in different places.

**Fix.** A retirement starts a new run, as a cutoff does. No other event empties the backlog.

**Test.** `TestARetirementDropsTheKeysThatCameBeforeItInItsBatch` in `internal/replica`.
