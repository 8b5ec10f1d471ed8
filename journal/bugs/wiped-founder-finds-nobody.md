# wiped-founder-finds-nobody

Status: fixed.

**Found by** the independent test of the fixes for hosts, by a model.

**How it showed.** Node 0 of four lost its data 0.8 s after the founding, and came back 45 s later. It never found the cluster, which served without it.

**Cause.** It is given no seeds, and had not yet written its file of them. Only members get heartbeats, and its vote had gone to node 3.

**Fix.** While node 0 is silent and has no vote, the leader tells it every 2 s who leads, as it tells all nodes when it is elected. To write the file sooner would only have narrowed the gap.

**Cost.** One small message every 2 s, of a kind that version 7 has.

**Test.** `TestAnEmptiedFounderWithNoSeedsAndNoVoteIsFound` in `internal/node`.
