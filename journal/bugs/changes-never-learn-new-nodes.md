# `changes --follow` stops once its first nodes have been replaced

Status: fixed.

**Found by** following a cluster under load while three nodes were added and the first three removed.

**How it showed.** The command printed 2,377 of 2,542 commits, and then nothing, though the cluster served throughout.

**Cause.** It asked for the nodes' addresses only at its start.

**Fix.** It asks again every five seconds.

**Test.** `TestChangesOutliveTheNodesThatTheyBeganWith` in `cmd/readgate`.
