# rollout-outruns-withdrawal

Status: open.

**Found by** the independent test of the fixes to rollouts and rotations, by a model.

**How it shows.** Node 0's disk becomes nearly full while pod 2 is being replaced. When pod 2 returns all three are ready, so pod 1 may be stopped: 3 of 3 runs. The nodes were real, and the kubelet and the controller were a model with the chart's figures.

**Cause.** An unwell pod [withdraws](rollout-passes-unwell-pod.md) only while no other is out. The new pod is ready after one probe, and the unwell one is unready only after three, or 4 to 6 s.

**What is left to try.** `minReadySeconds: 10` on the StatefulSet. First check in Kubernetes' source which versions heed it in a rollout under the policy `Parallel`. No fix has been attempted.

**Test.** None yet.
