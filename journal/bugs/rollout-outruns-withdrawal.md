# rollout-outruns-withdrawal

Status: fixed.

**Found by** the independent test of the fixes to rollouts and rotations, by a model.

**How it shows.** Node 0's disk becomes nearly full while pod 2 is being replaced. When pod 2 returns all three are ready, so pod 1 may be stopped: 3 of 3 runs. The nodes were real, and the kubelet and the controller were a model with the chart's figures.

**Cause.** An unwell pod [withdraws](rollout-passes-unwell-pod.md) only while no other is out. The new pod is ready after one probe, and the unwell one is unready only after three, or 4 to 6 s.

**Fix.** The StatefulSet has `minReadySeconds: 15`. By then the unwell pod is unready, and the admission policy holds the rollout.
Kubernetes used to ignore that field under the policy `Parallel`. Its `stateful_set_control.go` now waits for it on both paths of a rolling update, and a real controller of version 1.34.3 did so. The chart needs 1.35.

**Cost.** A rollout takes 15 s longer for each pod. A disruption budget has no such field, so evictions get no pause.

**Test.** `TestARolloutGivesAnUnwellPodTimeToWithdraw` in `internal/verify/charttest` runs Kubernetes' own controller, and failed before.
