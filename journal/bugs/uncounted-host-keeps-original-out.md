# uncounted-host-keeps-original-out

Status: fixed.

**Found by** a tester's reading of the code, by a model, and then by 900 random orders of a cut, a second host, a vouch and a reboot, in simulated time. In 53 of them the cluster did not serve again.

**How it showed.** A member was cut off, and a second host with its number, on an empty or old disk, was granted the tenure. Another member rebooted before the second host had caught up.
With the cut healed and all the original hosts up, every request got 503 until one of the two was stopped. The status said so. It was not run on real processes.

**Cause.** The rebooted member did not count the second host's replies, since that was a stranger without the member's promises. It refused the original, since the other had the tenure.
The original may take that back only once it has heard from every voter, and a refusal is no reply.

**Fix.** While a node has no leader, a tenure whose holder's replies do not count does not keep out the host at the recorded address. Safety does not depend on which tenures are granted.

**An attempt that failed.** At first the rule held beside a leader too. The original could then displace a successor that had just caught up, which led to [pair-swap-never-ends](pair-swap-never-ends.md).

**Siblings.** All 900 orders now end with the cluster serving. They have two nodes, three, and a pair of three, with keys and without.

**Cost.** None that we know of.

**Test.** `TestASecondHostThatCountsForNothingDoesNotKeepTheOriginalOut` in `internal/node`, which failed before.
