# A last holder that is started during its removal does not pass on old versions

Status: fixed.

**Found by** the second independent test of the fixes to rebuilds, by a model.

**How it showed.** Two nodes were down, and alone had some bodies. The operator removed both, and the status advised starting them. They were started with whole disks, but only the current versions were fetched: 12 and 21 of 400 versions were gone. Started first and removed then, they passed on all 400.

**Cause.** A replica forgets a missing old version when only nodes that were removed while down may have it. Nothing lists it again when such a node returns, so custody ends.

**Fix.** From version 9 on, a removal gives up nothing. A replica waits for every version after [the logged horizon](../horizon.md), until an operator runs `cluster give-up-versions`.

**Tried, and not kept.** A replica shelved an old version also for a node that was written off, though it did not wait for that node. `endCustody` released such a node all at once: when it was still down, held no partition, and the replicas of all in its custody were whole.
A node that returned was then kept by the shelved versions, as any custodian is. The marked test passed, as did the other tests of custody and removal in `internal/node`, and placement's short tests.
But that changes every removal of a dead node, where a mistake would block it for good. It also releases such a node while versions are shelved for another. There was no time to try it with seeds or on real processes.

**Test.** `TestLastHoldersThatAreStartedDuringTheirRemovalPassOnOldVersions` in `internal/node` failed before.
