# unsynced-secrets

Status: fixed.

**Found by** the design review, by a model, from reading. No loss of power was run.

**How it would show.** A loss of power soon after `cluster init` or `cluster join` had reported success could take the cluster's secret, the node's key or its config, while the data's own files stayed. One soon after `export` could leave empty or missing files.

**Cause.** `renameio` syncs a file before it renames it, but not the directory afterwards. Nothing synced the parents of a directory that had just been made, beyond the first. `export` synced nothing.

**Fix.** Every file of a home is followed by a sync of its directory. One function, `pebbledb.MakeDir`, makes a directory and syncs each new name. Homes, `up`'s directory, a node's directory and the stores of blobs all use it.
`export` syncs each file, and each folder that it has changed.

**Siblings.** `up.json` and `cluster.json` already had their directory synced. The note is meant to end with the boot.

**Cost.** A few syncs for each command, and for `export` one for each file, eight at a time.

**Tests.** `TestEveryNameInAHomeIsSynced` in `internal/cli/enroll`, `TestADirectoryIsDurableWithAllItsNewParents` in `internal/node`, and `TestAnExportSyncsEveryFileAndEveryFolderThatItHasChanged` in `internal/cli/transfer`.
