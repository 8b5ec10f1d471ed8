# up-denies-earlier-founding

Status: fixed.

**Found by** the independent test of the operator's tools, by a model.

**How it showed.** Release 6f358d0 founded a directory with `up --for-restore F`. After the upgrade the same command said that the cluster "was not founded for" F.

**Cause.** That release did not record the backup in `up.json`, and no record was taken to mean no backup.

**Fix.** `up.json` now tells no backup from an unknown one. For an unknown one `up` says so and goes on. `restore` checks the backup against the cluster's own map, as it always has.

**Cost.** For such a directory a wrong file is refused by `restore`, and not yet by `up`.

**Test.** `TestUpTakesABackupForAClusterWhoseRecordIsOfFormat5` in `cmd/readgate` failed before.
