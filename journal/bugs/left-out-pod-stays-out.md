# left-out-pod-stays-out

Status: fixed.

**Found by** the independent test of upgrades, by a model.

**How it showed.** A pod was cut off during a rotation, or started again before the Secret had changed. 90 s after the new Secret was mounted it was alive, not ready, and outside the cluster.

**Cause.** `--secret` was read once, at the start, and `/healthz` gave the kubelet no reason for another.

**Fix.** A node reads the file every 2 s, and catches up in place by the code that it uses at a start. Exiting instead would need a supervisor, and would cost the pod its back-off.

**Cost.** If the new Secret is stored though `cluster rotate` has failed, each pod moves to it when its kubelet updates the file, and pods on different secrets may not talk until then.

**Test.** `TestARunningNodeThatWasLeftOutFollowsItsSecret` in `cmd/readgate`.
