# arrears-outrun-their-replicas

Status: fixed. It was never released.

**Found by** the simulation, which lowers the threshold for a copy of arrears.

**How it showed.** Both nodes of a cluster were back and had applied the whole log, but every partition stayed in arrears, and every request got 503 for good. At the real threshold the same befell replicas whose checkpoints came later than those of the sound partitions, for as long as the load lasted.

**Cause.** A partition leaves the arrears once a majority has saved as far as the copy reaches. The leader made the next copy as soon as the log was long again, and that reached past the checkpoint which was on its way.

**Fix.** No copy is renewed while a partition in arrears has a majority that is up and close behind the log. The cut then waits for that partition's checkpoints, as it does for any other's.

**What lost.** To renew a copy only while a majority is down. Replicas that are back, but need long to catch up, would then fill the log and stop every other partition.

**Test.** `TestArrearsEndUnderLoadThoughTheirReplicasSaveLate` in `internal/node`.
