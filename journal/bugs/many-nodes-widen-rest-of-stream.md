# many-nodes-widen-rest-of-stream

Status: open.

**Found by** the independent test of many nodes, by a model.

**How it showed.** Among 64 nodes, two uploads broke off at one node within 10 ms. The rest of the second went to another node 90 ms later, and was stored as the whole shard, 12 times of 12. On three nodes it got 400. After 2,000 broken uploads, a rest passed 600 ms later.

**Cause.** A short body asks no other node unless its own has heard of an upload. After each message of such news a node waits 2 ms for each of its peers, and a message holds 512 doubts. So the 50 ms of [rest-of-stream-passes](rest-of-stream-passes.md) become 126 among 64 nodes, and more behind a backlog.

**Attempts.** None was built. Word of a broken upload could go at once, or ahead of first copies, but then any client could have each node send to all others without limit. Or marks could flag sightings, and a short PUT ask if its tally is older than the request. That belongs with a new design of the roll call.

**Test.** `TestNewsOfABrokenUploadSpreadsInTimeAmongManyNodes` in `internal/node`, which is marked as expected to fail.
