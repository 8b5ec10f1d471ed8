# simulated-drain-outlasts-undo

Status: fixed.

**Found by** seed 40 of the simulation, once the fix of [short-length-cuts-shard](short-length-cuts-shard.md) had changed its schedule.

**How it showed.** The run waited in vain for a lost node to be replaced. The only spare node was still drained, and a drained node is given no work.

**Cause.** The simulated operator was wrong, and the nodes were right. It asked a paused host for the drain, gave up, and went on to the undo.
The host woke, and ran the drain from 26.87 s to 27.51 s. The undo ran from 26.96 s to 27.38 s. Both succeeded, and the drain came last.

**Fix.** If the drain had not ended when the undo began, the operator undoes it again once it has. No fault, limit or check has changed.

**Test.** That seed failed before.

A second reader, a model, agreed that the test was wrong, and found no check weaker. On real nodes an abandoned drain never outlasted its undo, in 12 tries. The second undo can cut short a later drain of the same host, which makes that fault milder.
