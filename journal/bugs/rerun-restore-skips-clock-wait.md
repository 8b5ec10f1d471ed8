# rerun-restore-skips-clock-wait

Status: fixed.

**Found by** the independent test of upgrades and backups, by a model.

**How it showed.** A restore whose command's clock was 50 s fast was stopped while it waited, and run again with the clock set right. It opened at once.
Another restore of that file within the 50 s then showed a session a lower version.

**Cause.** A run waited for the distance between its own two clocks. But its floor lies above that of the stopped run.

**Fix.** A run also waits until the slower clock has reached its floor, for a minute at most. The stopped run's clocks were no further apart, so that is enough if either was right.
With `--trust-clock` it goes by the command's clock. A floor that is over two minutes ahead gets no wait, since none that is bounded would mend it.

**Siblings.** A floor from two wrong clocks, or from a wrong one that was trusted, is [skew-puts-restore-ahead](skew-puts-restore-ahead.md).

**Cost.** Such a run takes up to a minute longer.

**Test.** `TestARestoreThatIsRunAgainWaitsForTheEarlierRunsFloor` in `internal/cli/transfer`, which failed before.
