# restored-cluster-observes

Status: fixed.

**Found by** the independent review of the design, by a model.

**How it showed.** The backup of a cluster in observe mode restores as observing. `restore` printed that a session gets 410 until it is reset, and one got 200.

**Cause.** Observe mode applied the commits of every pruned session, and the quarantine works by counting sessions as pruned. The page on observe mode said so, and the page on restores promised the opposite.

**Fix.** The stronger promise holds: the quarantine is judged before observe mode, for the cluster's setting and for a token's alike. Once it is lifted, observe mode applies as before.

**Not done.** Changing only the message would have left an old agent free to overwrite restored shards from a memory that the new cluster never had.

**Cost.** Observed agents get 410 after a restore, until they are reset or the quarantine is lifted.

**Test.** `TestTheQuarantineHoldsInObserveMode` in `internal/cli/transfer`.
