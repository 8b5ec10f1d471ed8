# slow-disks-refuse-purge

Status: fixed.

**Found by** the independent test of [the dating of operators' requests](../late-operators.md), by a model. That fix had caused it.

**How it showed.** With syncs of 200 ms, `rm` and `rm --purge` of a shard that agents kept writing were refused as held up, 11 times of 12.

**Cause.** A request counted as held up once it was 500 ms old. Its own rounds to the leader took that long.

**Fix.** Age alone no longer counts, below 4 s. The request must have lain unread, or its node must have been without a leader. Only then could its operator have got through elsewhere.

**Cost.** A cut of under a second is no longer noticed, nor is a node that lags, which [needed another fix](lagging-node-purge-erases.md). `rm --purge` of a busy shard took 64 s with syncs of 450 ms, against 6.4 s on release 9, in one run each.

**Test.** `TestARequestIsNotHeldUpByTheRoundsOfASlowCluster` in `internal/cli/transfer`.
