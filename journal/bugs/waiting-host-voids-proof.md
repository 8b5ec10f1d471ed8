# waiting-host-voids-proof

Status: fixed.

**Found by** the independent test of the fixes to hosts and starts, by a model.

**How it showed.** An empty host waited with a live node's number, one member was down, and the real holder of the number was silent for 3 s. The two sound members then answered 503, also after the second host was stopped,
until the third was back or an operator vouched. `6f358d0` served on. It came with [the fix for two leaders](replaced-host-second-leader.md).

**Cause.** A voter granted a later tenure to any host once the node had been silent for 2 s, also to one that could do nothing with it. The real member was then refused, and had to prove its disk again, which takes every voter.

**Fix.** A process asks for its tenure only if it runs Raft, has a bound, or hears from every other voter and would take a bound from them. That is Raft's pre-vote, applied to tenures.

**An option that lost.** A voter could grant a tenure only to a process that keeps the voter's ID, is at the recorded address, or has been vouched for. A waiting copy of the member's directory keeps the ID, and caused the same outage.

**What the fix broke on the way.** A host at the recorded address used to take the tenure back at once. Now it may not want it, and peers heard it in turn with the host that had it, so no round of a proof ever ended.
A peer now stays with a live host that has the tenure, unless the other asks for it.

**Siblings.** A copy that hears from every voter still takes the place of a member that has been silent for 2 s, as it must when a directory has moved. If a voter dies in the 100 ms between that host's asking and its proof, the first needs a proof too.

**Cost.** A proof after a reboot may take one more heartbeat, of 100 ms.

**Tests.** `TestAWaitingSecondHostTakesNoVoteAway`, for an empty host and a copy, and `TestAnEmptyOriginalDoesNotHoldUpTheProofsBesideItsCopy` in `internal/node`. The exploration grants by the same rule. The tester's script passes.
