# wipe-reads-freed-version

Status: fixed.

**Found by** the race detector, in CI.

**How it showed.** Now and then `TestAWipeEndsThoughTheClockHasGoneBack` reported a race. We saw no wrong outcome, but the wipe decides from this data which files are clean.

**Cause.** The wipe walked the lists of files that `DebugCurrentVersion` returns. That takes no reference, so a compaction could free them meanwhile. Release 9 has the same code.

**Fix.** An open iterator holds the version for the walk. The check of the files of values at a start had the same mistake. With the race detector the test failed in 3 runs of 200, and now in none.

**Test.** The same one, with `-race`, in `internal/storage/pebbledb`.
