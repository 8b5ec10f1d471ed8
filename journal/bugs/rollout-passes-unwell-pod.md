# rollout-passes-unwell-pod

Status: fixed.

**Found by** a model that compared the promises with the code; see XO2 in [contradictions](contradictions.md).

**How it shows.** A pod's readiness is `/servez`. That answers 200 while `/readyz` answers 503, if the node's disk is nearly full, or if it has fallen behind after catching up once. So nothing holds a rollout or an eviction back from the next pod.

**Cause.** One probe both paces disruptions and fills the Service. `exchange.serving` passes these nodes on purpose, since full disks would otherwise take all pods out of the Service at once.

**Fix.** One pod that is not ready uses up the disruption budget, and the Service can spare one. So a node that is unwell asks the others for their reasons, by the dashboard's question, and just one fails `/servez`: the first that is behind, or else the first that is unwell.
None does so if a pod is out already. A second signal would need a controller, or a pod that may write to the API server.

**Cost.** The Service sends no new connections to that pod. An unwell node asks every other at each probe.
The last pod never withdraws. Nor does any while all are behind at once, since the others may still be starting, and the Service would be empty.

**Test.** `TestAPodWhoseDiskIsNearlyFullHoldsUpARollout` in `internal/server/httpapi`, and `TestAPodThatHasFallenBehindHoldsUpARollout` in `internal/node`. They show only the node's answer, and no rollout was run.
Both had one node before, whose withdrawal would have emptied its Service with no next pod to protect. They now have three.
