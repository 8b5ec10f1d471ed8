# far-node-never-takes-rewound-upload

Status: open.

**Found by** [the independent test of the register's fixes](../register-fixes-retested.md), by a model.

**How it shows.** One of seven nodes is a round trip of 400 or 600 ms from the rest. An upload breaks off at another node, and its client sends the whole stream to the far one. 13 of 30 such agents got 503 eight times in a row, and none of 43 on release 9. At 200 ms, 4 of 15 got one 503.

**Cause, from reading.** Since the fix of [far-node-misses-first-copy](far-node-misses-first-copy.md), a flagged request waits for the members' word. A streamed retry does so twice, for its upload and for its key. That makes about twelve trips in a row, which outlast its 3.8 s. Each 503 leaves a new sighting for the next try.
The fix stays, since the bug before it was a lost write.

**Left to try.** Insist at once if the node has heard of the upload, and then make no further claim. That saves three trips, which is not enough at 600 ms. Release 9 needed none, since it told every node beforehand. So the leader's verdict should bring its own hearsay.

**Test.** `TestARewoundStreamGetsThroughAtAFarNode` in `internal/server/httpapi` marks it.
