# rollout-stops-second-pod

Status: fixed.

**Found by** the review of the code, by a model, from reading. The test below then showed it with Kubernetes' own API server and controllers, of version 1.34.3.

**How it showed.** Pod 0 of three was not ready. `helm upgrade` had pod 2 deleted at once, which leaves no majority.

**Cause.** In `pkg/controller/statefulset/stateful_set_control.go`, `updateStatefulSet` walks down from the highest ordinal and deletes the first pod of an old revision. It waits only for pods that it has already replaced.
Under `OrderedReady` an earlier pass stops at any unready pod, and under `Parallel` it does not. The chart needs `Parallel`, since no pod is ready alone. A deletion is no eviction, so no disruption budget applies.
With the feature `MaxUnavailableStatefulSet`, 1.35 counted every unready pod. Kubernetes took that for a regression, and undid it in its pull request 137666.

**Fix.** An admission policy refuses the controller's deletion of a ready pod while the release's disruption budget allows none. Pods that are not ready can still be replaced, so a rollback mends a bad image. Pods that are scaled away, and an operator's own deletions, are exempt.

| option | outcome |
|---|---|
| `OnDelete` for all | Safe, but `helm upgrade` would replace nothing, and every operator would have to write the loop. It is what `manualRollout` gives to those who may not make a policy. Helm 4's server-side apply cannot switch an existing release to it: the API server refused, since the defaulted `rollingUpdate` stays. |
| A hook that checks before the upgrade | Not built. It misses a pod that fails halfway, and would block the rollback that mends a pod. |
| A `preStop` that waits for the others | Not built. The grace period ends it, and pods that all stop would wait for each other. |
| The policy, with the StatefulSet's own status | Not built. That counts a pod which is being evicted as ready. |
| **The policy, with the budget's status** | Kept. |

**Cost.** The policy belongs to no namespace, so installing it needs that right. Helm makes it after it changes the StatefulSet, so the first step of the upgrade that brings it is not guarded, nor is a rollback to a revision without it.
A controller that has been refused for long backs off, by up to 1,000 s. Scaling to 0 while a pod is down may wait until that pod is deleted.
The budget's status follows a pod's by a moment, and a pod's follows its probes, so a pod that fails within those seconds of a step is not seen.

**Test.** `TestARolloutStopsNoSecondPod` in `internal/verify/charttest`. No kubelet runs in it: the test says which pods are ready.
