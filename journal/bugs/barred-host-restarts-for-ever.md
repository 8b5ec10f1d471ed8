# barred-host-restarts-for-ever

Status: fixed.

**Found by** the independent test of the operator's tools, by a model, by reading.

**How it showed.** A host that had been replaced or removed exited with 1, which the systemd unit restarts every two seconds.

**Cause.** The same status stood for a disk that has failed, which a restart may mend.

**Fix.** Such a node exits with 78, and the unit names that in `RestartPreventExitStatus`.

**Siblings.** A node whose log differs from the cluster's can never return either, and now exits with 78 too.

**Cost.** A script that expects 1 from these must take 78.

**Test.** `TestABarredHostIsRefusedAndExits` in `cmd/readgate` compares the real status with the unit's file, and failed before. The unit was not run under systemd.
