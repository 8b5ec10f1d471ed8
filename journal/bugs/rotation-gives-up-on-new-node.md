# rotation-gives-up-on-new-node

Status: fixed.

**Found by** `TestTheSecretIsRotatedWhileTheClusterServes`, which failed by chance in CI.

**How it showed.** Half a second after a pod had started, and though it was ready, `cluster rotate` said that it did not answer.

**Cause.** The command gave up at the first 503. The log shows that only one of the two lanes to that pod's new address had been connected.

**Fix.** Every step is tried for 5 s, as the last already was.

**Cost.** A node that is down is reported 5 s later.

**Test.** `TestAStepWaitsForANodeThatIsStillBeingDialled`.
