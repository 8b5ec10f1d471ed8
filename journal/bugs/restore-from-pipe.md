# restore-from-pipe

Status: fixed.

**Found by** the independent test of reported faults, by a model.

**How it showed.** `restore /dev/stdin` called a sound backup "not a Readgate archive", though `--verify` passed it.

**Cause.** The file was opened twice, once for its header, and the first use had drained the start of the pipe.

**Fix.** The header comes from the reader that loads the records. `backup` and `--for-restore` open their file once.

**Test.** `TestARestoreReadsAPipe` in `internal/cli/transfer`.
