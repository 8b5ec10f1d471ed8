# new-node-misses-revocation

Status: fixed.

**Found by** the independent check of a record against every promise, written by a model, in its run on `4a6d553`.

**How it showed.** A node was added, and had run for about 50 ms when another node answered a revocation with 204. The new node then answered that token with 200.
The run had two such reports in 50,846 checks. The one that we traced was the new node's first use of the token, and its next got 401.

**Cause.** A node can fetch the table of tokens before the map has it. A revocation asks only the nodes in its own node's map to fetch the table again, and does not wait if they all have.
So the new node goes by its copy for 2.5 s at most. It can show data to the token, but change nothing, since the leader checks the token behind every change.

**Fix.** A node trusts no copy that it began to fetch before its map listed it: until then each request fetches the table.
A revocation sends the epoch of its map, and a node with a newer map says so. The leader is always among those asked, so a revoking node that has not heard of the newcomer waits out the 2.5 s.

**What lost.** To wait 2.5 s always is simpler, and showed the bug in 0 of 20 runs. But it slows every revocation.

**Test.** `TestARevocationReachesANodeThatHasJustStarted` in `internal/server/access`. Before the fix it showed the bug in 200 runs of 200.
