# reserved-blocks-outlive-runs

Status: fixed.

**Found by** the independent test of the system's limits, by a model, as a lead.

**How it showed.** After ten power cuts, a node's blob files took 123 MiB more than their sizes.

**Cause.** A segment is reserved ahead of its writes, by up to 24 MiB. Each start begins a new segment, also after a clean stop, and the last one kept its reservation. The compactor goes by sizes, so it saw no garbage.

**Fix.** A start cuts each such file to its own size, which frees the blocks past its end. The log and the bundles use the same code.

**Test.** `TestAStartFreesWhatEarlierRunsReserved` in `internal/storage/blob`.
