# rollout-passes-unwell-pod

Status: open.

**Found by** a model that compared the promises with the code; see XO2 in [contradictions](contradictions.md).

**How it shows.** A pod's readiness is `/servez`. That answers 200 while `/readyz` answers 503, if the node's disk is nearly full, or if it has fallen behind after catching up once. So nothing holds a rollout or an eviction back from the next pod.

**Cause.** One probe both paces disruptions and fills the Service. `exchange.serving` passes these nodes on purpose, since full disks would otherwise take all pods out of the Service at once.

**What is left to try.** Give pods one signal for their Service and another for disruptions. No fix has been attempted.

**What a user can do.** Read `cluster status` before an upgrade or a drain.

**Test.** `TestAPodWhoseDiskIsNearlyFullHoldsUpARollout` and `TestAPodThatHasFallenBehindHoldsUpARollout` in `internal/server/httpapi` are marked as expected to fail. Each showed the bug in 30 runs of 30.
The first has a real node, and the second gives the server the reason `catching_up`. They show only the probe's answer, and no rollout was run.
`TestAPodIsReadyOnceItHasCaughtUpAndWhileItServes` requires those same answers for the Service's sake, so a fix must point the marked tests at its signal for disruptions.
