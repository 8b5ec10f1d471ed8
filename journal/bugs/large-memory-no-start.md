# large-memory-no-start

Status: fixed.

**Found by** the independent test of overload and limits, by a model.

**How it showed.** With `--memory 300GiB` a node exited with `MemTableSize (4.5GB) must be < 4.0GB`.

**Cause.** Pebble's memtable was a fixed share of the budget, with no cap.

**Fix.** It is at most 1 GiB.

**Siblings.** The test starts a node with 512 GiB and commits, which takes the other shares of the budget through their set-up, except for the leader's window. The report's script does that too, with 300 GiB.

**Cost.** Above about 67 GiB of memory, the database may flush more often than before.

**Test.** `TestANodeStartsWithAnyMemory` in `internal/node`, which failed before. The report's script passes.
