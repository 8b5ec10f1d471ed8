# many-nodes-widen-rest-of-stream

Status: fixed.

**Found by** the independent test of many nodes, by a model.

**How it showed.** Among 64 nodes, two uploads broke off at one node within 10 ms. The rest of the second went to another node 90 ms later, and was stored as the whole shard, 12 times of 12. On three nodes it got 400. After 2,000 broken uploads, a rest passed 600 ms later.

**Cause.** A short body asks no other node unless its own has heard of an upload. After each message of such news a node waits 2 ms for each of its peers, and a message holds 512 doubts. So the 50 ms of [rest-of-stream-passes](rest-of-stream-passes.md) become 126 among 64 nodes, and more behind a backlog.

**Fix.** A node flags each upload at [the register](../register.md), and reports at once when one breaks off. The commit of a short body claims that no other node has flagged one of its session and shard. If one has, the leader sends it back, and it has the check that a chunked body has.
Word of a broken upload could instead have gone to all at once. But any client could then have had each node send to all others without limit.

**Cost.** Five bytes in each plain PUT's claims. It waits for `finalize`.

**Test.** `TestAShortRestIsRefusedAmongManyNodesBeforeNewsOfItsStreamHasSpread` in `internal/server/httpapi`.
