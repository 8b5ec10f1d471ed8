# history-drops-unasked-changes

Status: fixed.

**Found by** a model that typed the manual's commands in order, into one cluster.

**How it showed.** `readgate swarm --workload peak --check` reported "a rejection has no grounds" on a sound cluster that had `--show-changes`.

**Cause.** The swarm noted the changes that each rejection showed, but its file kept them only for a commit that had asked. The checker so missed a version that the session had been shown.

**Fix.** The file keeps every receipt and its changes. The checker is unchanged.

**Test.** `TestRoundTrip` in `internal/verify/history`.
