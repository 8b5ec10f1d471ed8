# lost-in-upgrade-evicts-successor

Status: fixed.

**Found by** the independent test of hosts and upgrades, by a model.

**How it showed.** A host did not come back from the stop for the upgrade, and was replaced. When it returned it was not refused. At its successor's next restart it took the place, and the successor was barred for good.

**Cause.** A map bars only a key that it has recorded, and no map before format 6 recorded any. So the old key looked like that of a newly joined host.

**Fix.** `init` and `join` now mark the certificates that they issue. An unmarked key is older than a marked one, so it is refused as replaced wherever the map has a marked key for its node.

**Options that lost.** A host's address or data cannot tell: a replaced host may join again at the same address, and keep its directory. Dates in certificates would rest on clocks.

**Siblings.** Two keys from before format 6 still cannot be put in order, so a host that was replaced before the upgrade must stay off, as the steps say.

**Cost.** A host that is joined with an earlier release's `join`, in place of one that was joined with this, is refused and told to join again.

**Tests.** `TestAHostThatWasLostDuringTheUpgradeIsRefusedOnceReplaced` in `internal/node` fails without the fix, and `TestAKeyFromAnEarlierReleasePredatesEveryNewOne` in `internal/cli/credentials` has the mark. The tester's script and its control pass.
