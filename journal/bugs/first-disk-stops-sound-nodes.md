# first-disk-stops-sound-nodes

Status: fixed.

**Found by** an independent test on real processes, by a model. A variation of the fix's test found the second cause.

**How it showed.** Node 0 booted from a copy from before the others had joined, cut off with one new node. The two elected a leader, but were too few to form a cluster. As the cut healed, sound nodes exited with 78 and were told to start on empty directories: the spare in 7 runs of 7, and both other members in 2.

**Causes.**
- A node said that its side served if it had a leader and knew a formed map. The two had their own leader, and learned the real map from the spare. Whoever then heard that its log differed from theirs took itself for the one that had diverged.
- The real map names node 0 as a member, so replicas asked it for the log when no leader had told them that it was silent. Once the false log was the longer, they were sent its entries, and stopped because those could not follow their own.

**Fix.** A member whose own log has not formed a cluster says that it is forming, and not that it serves, whatever map it has learned. It serves that log only to the addresses in the log's own map, which no node of the real cluster can join.
A side that does serve has a leader whose log has formed, so a node that has really diverged stops as before.

**What is left.** The two stop only if they hear from a member that serves. Otherwise they stay unready, until they are started on empty directories. After a power cut [the others wait for them](first-disk-blocks-reboot.md).
Nothing keeps a replica that needs a copy of a partition from asking the first disk for it. That has not been tested.

**Cost.** While a cluster forms, a new node may have to ask for the log again, if its source has yet to apply its joining.

**Tests.** `TestALeaderOnTheFoundersFirstDiskStopsNoSoundNode` and `TestNoSoundNodeFollowsTheLogOfTheFoundersFirstDisk` in `internal/node`. Each fails without its half of the fix. The tester's script and its control pass.
