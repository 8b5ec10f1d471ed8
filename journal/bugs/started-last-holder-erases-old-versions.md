# A last holder that is started during its removal does not pass on old versions

Status: open.

**Found by** the second independent test of the fixes to rebuilds, by a model.

**How it showed.** Two nodes were down, and alone had some bodies. The operator removed both, and the status advised starting them. They were started with whole disks, but only the current versions were fetched: 12 and 21 of 400 versions were gone. Started first and removed then, they passed on all 400.

**Cause.** A replica forgets a missing old version when only nodes that were removed while down may have it. Nothing lists it again when such a node returns, so custody ends.

**Done so far.** If a last holder is being removed, the status and `cluster remove` say that starting it may save only its current versions.

**Not tried,** for lack of time. A replica could remember what it gave up, and ask again when such a node returns. The removal would have to wait until every replica has seen that return, or it could end first.

**Tests.** `TestLastHoldersThatAreStartedDuringTheirRemovalPassOnOldVersions` in `internal/node` marks the loss. `TestTheStatusDoesNotPromiseOldVersionsOnceTheirHolderIsBeingRemoved` in `cmd/readgate` failed before.
