# A finished backup waits two minutes to report itself

Status: fixed.

**Found by** the script of [an earlier bug](backup-fails-far-under-budget.md), whose slow link passes on only one request.

**How it showed.** `readgate backup` had not exited after 120 s, though the backup takes about 35.

**Cause.** The command now tells the cluster of a finished backup, for the metrics. That request had the patience that is meant for the backup itself.

**Fix.** It waits 15 s, warns, and exits with 0.

**Test.** That script, unchanged. No test in the repository waits that long.
