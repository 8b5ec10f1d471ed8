# why-misses-epoch-0-spelling

Status: fixed.

**Found by** the independent test of the fixes to refusals and names, by a model.

**How it showed.** `revert` took `team (epoch 0)/task`, and `why` said of that name that no read counts. No release had that spelling.

**Cause.** Only the route of changes turned it into the cluster's name for the session.

**Fix.** The route of a session does so too, for an admin and for a launcher.

**Cost.** None.

**Test.** `TestWhyTakesTheFullNameOfEpochZero`.
