# cancelled-put-lands-later

Status: fixed.

**Found by** the independent test of the operators' tools, by a model.

**How it showed.** `put`, `rm` and `cluster set` hung on a node that was cut off, and were stopped with Ctrl-C. An agent then committed to the same shards. When the link came back, all three were applied.

**Cause.** The operators' routes ran for their 25 s whatever became of the client, and their commits were given no way to look at it.

**Fix.** An operator's commit is treated as an agent's without a key: it waits for a barrier, and is not sent once its client is seen to have gone. The commands' own key counts as a proxy's, which leaves that so.
A change of settings, the lifting of a quarantine and the removal of a node look at the client before each message to the leader.

**Siblings.** `revert`, `import` and `lift-quarantine` did the same, and are in the test. A revocation still goes ahead after a hang-up, which is the safe side, and so does the issue of a token whose secret nobody then has.
The removal of a node at first had no barrier, so a message that it had sent into a failing link could be delivered after the hang-up. An independent test of the commands, by a model, gave that as a lead,
and `TestARemovalThatWasGivenUpIsNotMadeLater` in `internal/node` showed it. It now waits for a barrier too.

**Cost.** An operator's commit takes two rounds. As for agents, one that had left for the leader just before the hang-up cannot be called back.

**Test.** `TestAnOperatorsChangeIsNotMadeOnceItsCommandHasHungUp` in `internal/cli/transfer`.
