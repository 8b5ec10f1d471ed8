# new-number-at-lost-address

Status: fixed.

**Found by** the independent test of hosts and their replacement, by a model.

**How it showed.** A lost host was rebuilt at its address and joined with a new number. It never got in, and no log said why. The lost node could not be removed until another had joined.

**Cause.** Placement made a node wait, in silence, for the removal of the one whose address it had.

**Fix.** It joins once that node has been silent for 2 s. It then gets the lost node's calls too. That is harmless: a Raft message names its member ID, an acknowledgement names its incarnation, and a replica answers only for what it holds.

**Siblings.** The leader now logs `a node cannot join, because` with each reason that is left. A removed number was passed over as silently, and now exits with the reason.

**Cost.** None.

**Test.** `TestANewNumberJoinsAtALostNodesAddress` in `internal/node`.
