# interrupted-init-cannot-rerun

Status: fixed.

**Found by** the independent test of the commands, by a model.

**How it showed.** After `cluster init` was killed, running it again said that `data` already belonged to a node.

**Cause.** It made the data first and the config last, and nothing told its leavings from a real node's data.

**Fix.** It first writes `node.toml.founding`, and its last step renames that to `node.toml`. While the draft is there no node has run, so `init` and `join` clear what the attempt left. Without a draft, `init` refuses a `data` that holds anything but `lost+found`.

**What failed.** I dropped two simpler designs before building them. To clear `data` whenever there is no config would destroy a node whose config had been moved. To found elsewhere and rename fails if `data` is a volume.

**Siblings.** `up` keeps such a record already. `join` makes no data, and writes its config last.

**Tests.** `TestAnInitThatWasCutShortCanBeRunAgain` in `cmd/readgate`.
