# up-config-dir-follows-cwd

Status: fixed.

**Found by** the independent test of the commands, by a model.

**How it showed.** `up --config etc/up.toml`, with `dir = "data"`, was run from another folder. It founded an empty cluster on the same ports, without a word, and an agent's stale plan got 200.

**Cause.** Only flags of the type `pathValue` are resolved against the config file, and `--dir` was a plain string.

**Fix.** `--dir` and `--home` are `pathValue`s. `up` says when it founds a cluster. An empty path, which used to mean the working directory, is refused.

**Siblings.** The test goes through every flag of every command that takes `--config`, and checks each whose help calls it a file or a directory. It failed for `up --dir`, and for `--home` of `cluster init` and `cluster join`, and no other.

**Cost.** Whoever relied on the old meaning must change the file's `dir`, or `up` founds a new cluster beside the file. The old data is not touched.

**Tests.** `TestEveryPathInAConfigFileIsRelativeToIt` in `cmd/readgate`.
