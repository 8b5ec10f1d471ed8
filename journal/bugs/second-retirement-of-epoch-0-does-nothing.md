# second-retirement-of-epoch-0-does-nothing

Status: fixed.

**Found by** the independent test of the operator's tools and stores, by a model.

**How it showed.** Epoch 0 had been retired, and the only copy of a later file of its tombstones was damaged. The status said to retire it. That reported a success, and the node stayed unready.

**Cause.** The operators' keys go on making tombstones in epoch 0, but a replica ignored the retirement of an epoch that it knew as retired.

**Fix.** From version 8 on, each retirement of epoch 0 drops what it has then. The event says so in an added field, so that replicas of both builds apply an event of version 7 alike.
Before `finalize` a repeat only completes the first retirement, and the command says that the later tombstones stay. At first it still exited with 0, which a script took for a success. It now exits with 1.

**Cost.** As with the first retirement, an operator's key from before it is new again once its outcome has expired. A restore by a continuous backup keeps those keys, which errs toward refusing.

**Test.** `TestEpochZeroCanBeRetiredAgain` in `internal/node`, and `TestARetirementThatCanDropNothingNewFails` in `cmd/readgate`.
