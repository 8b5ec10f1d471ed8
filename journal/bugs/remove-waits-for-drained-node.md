# remove-waits-for-drained-node

Status: fixed.

**Found by** the independent test of upgrades, by a model.

**How it showed.** Of four nodes, node 3 was drained. `cluster remove 2` was accepted, printed that node 2 holds 256 partitions, and waited for ever. Nothing named the cause, and no command takes a removal back.

**Cause.** The leader counted a drained node among those that would be left. Placement gives such a node no work.

**Fix.** Drained nodes do not count, unless the node to be removed has no work to give away. The refusal names each drain that could be undone.

**Siblings.** The same silence came from a drain after the removal had begun, from a successor that is down, and from a cluster with no leader. The command now says which, and what ends the wait.
It goes on waiting, since a host is often removed before its successor has started. For any other cause, such as full disks, `remove` and `drain` both say after 30 s that nothing has changed.

**Cost.** None that is stored or sent. A leader of version 7 accepts the removal, and the command then says why it waits.

**Tests.** `TestADrainedNodeIsNoSuccessorForOneThatIsRemoved` in `internal/node` failed before. `TestARemovalThatCannotEndSaysWhy`, `TestAWaitSaysOnceThatNothingMoves` and a step of `TestAnOperatorDrainsNodesAndMovesTheLead` are in `cmd/readgate`.
