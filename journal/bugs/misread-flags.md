# misread-flags

Status: fixed.

**Found by** the independent tests of the commands, by a model.

**How it showed.** `--memory 1,5GiB` was taken for 15 GiB. `up --for-restore` on a directory that had a cluster was ignored.

**Cause.** The parser of sizes drops commas. The backup was looked at only when a cluster was founded.

**Fix.** A size with a comma is refused. `up.json` records the backup for which the cluster was founded, and `up` refuses any other, so the same command can still be run again.

**Siblings.** These are now refused too:

- A whole number with a leading zero or a base: `--id 010` was node 8.
- A negative number or length of time.
- 0 for a size, `--timeout`, `--drain` or `--max-connections`, which stood for the default.
- An empty path, `--url` or `--token`, as an unset variable gives. The last two fell back on the local cluster and on the token in the environment.
- A list or a table in a config file, for a flag that takes one value.
- `get --version 0`, which printed the current version.

**Cost.** A config file with such a value must be corrected. A cluster that an earlier release founded for a backup comes back only without `--for-restore`.

**Tests.** `TestAValueThatCouldBeMisreadIsRefused` and `TestUpTakesABackupOnlyForTheClusterThatWasFoundedForIt` in `cmd/readgate`.
