# Giving up bundles strands every node

Status: fixed.

**Found by** killing three nodes under load, deleting `bundles/` on each, and doing as the status said. No release had groups.

**How it showed.** `readgate cluster give-up-bundles` succeeded. From then on every node exited at each start, and asked for an empty directory. Putting a holder's directory back would no longer have helped.

**Cause.** A node saves its partitions one after another, so after a restart they stand at different positions. It reported only the earliest, and the leader took all to be there.
The loss then began before checkpoints that every node had.

**Fix.** A node reports its furthest replica too, and counts only if that is at the same position. So the command is refused here, and changes nothing.

**Test.** `TestNothingIsGivenUpThatEveryNodeHasPartlySaved` in `internal/node`.
