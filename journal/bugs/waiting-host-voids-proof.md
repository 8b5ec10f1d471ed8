# waiting-host-voids-proof

Status: open.

**Found by** the independent test of the fixes to hosts and starts, by a model.

**How it shows.** An empty host waits with a live node's number, one member is down, and the real holder of the number is silent for 3 s. The two sound members then answer 503, also after the second host is stopped,
until the third is back or an operator vouches. `6f358d0` served on. It is a cost of [the fix for two leaders](replaced-host-second-leader.md), which stays because that bug lost commits.

**Cause.** A voter grants a later tenure to any host once the node has been silent for 2 s, also to one that could resume no member ID. The real member is then refused, and must prove its disk again, which takes every voter.

**What is left to try.** No fix has been tried. A voter could grant a tenure only to a process that keeps the voter's ID, is at the recorded address, or has been vouched for.

**Test.** `TestAWaitingSecondHostTakesNoVoteAway` in `internal/node`, expected to fail.
