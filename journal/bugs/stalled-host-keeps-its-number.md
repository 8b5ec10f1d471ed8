# stalled-host-keeps-its-number

Status: fixed.

**Found by** a model's reading of the code.

**How it showed.** A member's disk stalled, and a new host was joined with its number. The new one waited as a second host for as long as the old process ran, though a stalled node is said to count as silent. It was shown in a test, and not on real processes.

**Cause.** Heartbeats need no disk. Only the leader's view of a node's health took the stall into account, and not the rule that keeps a second host out.

**Fix.** A host that reports a stalled disk keeps no other out, and its messages are dropped while another with its number is heard. To the proofs that is the same as a cut, so they need no change.

**Siblings.** The leader must not hurry: see [stall-bars-needed-member](stall-bars-needed-member.md). If the new host cannot take the place, as without a leader, the old one keeps it once its disk answers.

**Cost.** A second host that was started by mistake now takes the place after a stall of about 5 s, as it does after 2 s of silence.

**Tests.** `TestAHostWhoseDiskHasStalledCanBeReplacedWhileItRuns` in `internal/node` failed before. `TestAHostWhoseDiskAnswersAgainKeepsItsPlaceBesideOneThatWaits` guards the other side.
