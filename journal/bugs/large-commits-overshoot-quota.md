# large-commits-overshoot-quota

Status: fixed.

**Found by** the independent test of rights and tokens, by a model, from reading the code.

**How it showed.** In a test of the quota's own code, three commits of 900 shards, a millisecond apart, all passed a limit of 1,500. It was not tried on real processes.

**Cause.** A gateway trusts a count for as long as the cluster would need to fill the room at its fastest rate. One large commit is faster than any rate.

**Fix.** A gateway also takes off the room what its own commits have asked for since the count. Commits at other nodes in the same few milliseconds are still unseen, like those that are in flight together.

**Cost.** One atomic add for each commit that adds to a folder with a quota.

**Test.** `TestLargeCommitsInQuickSuccessionDoNotPassALimit` in `internal/gateway/quota`.
