# policy-strands-deleted-pod

Status: fixed.

**Found by** `TestARolloutStopsNoSecondPod`, which failed in about one run of ten on a busy machine.

**How it showed.** A rollout stood still with three ready pods. The controller logged that it was waiting for the next one, as for a pod that is being deleted.

**Cause.** We inferred it from that log. With no grace period the API server marks a pod and then removes it, and asks the chart's policy each time. In between, the disruption budget could miss the marked pod, so the policy refused the removal. A kubelet would have finished it, but the test has none.

**Fix.** The policy leaves alone a pod whose deletion has begun.

**Cost.** None.

**Test.** That test, unchanged.
