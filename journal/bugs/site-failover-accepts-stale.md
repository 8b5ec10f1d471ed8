# site-failover-accepts-stale

Status: fixed.

**Found by** a model that ran real processes as an operator would.

**How it showed.** Bob read the budget while the third member was cut off for a second. The other two were then destroyed. The operator started them empty, and vouched for them, as `cluster status` said.
Ann changed the budget, and Bob's commit on the old one got 200. The status had warned of lost commits, but not of lost reads.

**Cause.** The cluster went on with the survivor's log as if that were whole.

**Fix.** Such a vouch puts the cluster in quarantine before anything is ordered; see [losses](../losses.md).

**Siblings.** Positions of lost commits were given out again, and a shard's version went back. A token whose revocation was lost worked again. `--give-up-longer-log`, and a vouch for one of a pair whose peer was put back, did the same.

**Cost.** After such a vouch every session must be reset, or the quarantine lifted, and tokens must be resumed, even if nothing was lost.

**Tests.** `loss_test.go` in `internal/node` and in `internal/server/access`, and two planted bugs in the simulation.
