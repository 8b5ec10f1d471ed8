# advised-command-names-no-cluster

Status: fixed.

**Found by** the independent test of the dashboard, by a model.

**How it showed.** The dashboard's advised command had no `--url`. In a new shell it went to the default node, which may belong to another cluster.

**Cause.** A node makes the command, and does not know by which address its reader reaches it.

**Fix.** The page adds its own address, and `readgate observed` the `--url` that it was given. Both leave out any token.

**Tests.** `TestAnAdvisedCommandNamesThePagesNode` in `internal/server/dashboard`, in Chromium, and `TestObservedNamesTheOtherShardsThatItsCommandDeclares` in `cmd/readgate`.
