# new-node-misses-revocation

Status: open.

**Found by** the independent check of a record against every promise, written by a model, in its run on `4a6d553`.

**How it showed.** A node was added, and had run for about 50 ms when another node answered a revocation with 204. The new node then answered that token with 200.
The run had two such reports in 50,846 checks. The one that we traced was the new node's first use of the token, and its next got 401.

**Cause.** A node can fetch the table of tokens before the map has it. A revocation asks only the nodes in its own node's map to fetch the table again, and does not wait if they all have.
So the new node goes by its copy for 2.5 s at most. It can show data to the token, but change nothing, since the leader checks the token behind every change.

**What is left to try.** Neither was built: it was found after the last change of behaviour.
- Trust no copy from before the map had this node, and take the map for a revocation as of that revocation's position.
- Always wait the 2.5 s. That is simple, and slows every revocation.

**Test.** `TestARevocationReachesANodeThatHasJustStarted` in `internal/server/access`, which is expected to fail. It showed the bug in 200 runs of 200.
