# export-refuses-fresh-volume

Status: fixed.

**Found by** the independent test of reported faults, by a model.

**How it showed.** `export` to a new ext4 volume failed with "is not empty".

**Cause.** It counted the volume's `lost+found`.

**Fix.** A directory of that name is passed over. For any other entry, the message now names it.

**Test.** `TestAnExportTakesANewVolumeForEmpty` in `internal/cli/transfer`.
