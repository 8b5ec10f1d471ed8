# idle-log-counts-kept-files

Status: fixed.

**Found by** the simulation, in seed 60636 at `11f1de0`.

**How it showed.** An idle member reported 14 KB of log, where the audit allows 8.

**Cause.** The log's size leaves out five files that no cut would free, at their nominal size. But a file's last record takes it past that, and one is kept for reuse at up to an eighth more.

**Fix.** Files that are within that allowance count for nothing. With the fix applied to that commit, the seed passes.

**What failed.** Always subtracting the larger size also passed the seed, but hid more of a busy log than `TestDiskBytesCountsThePaddingOfSmallEntries` allows. I did not manage to bring a real log to five such files in a unit test.

**Cost.** None.

**Test.** `TestKeptFilesThatArePastTheirSizeDoNotCountAsTheLogs` in `internal/storage/raftlog` checks only the arithmetic.
