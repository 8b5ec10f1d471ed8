# far-node-never-takes-rewound-upload

Status: fixed.

**Found by** [the independent test of the register's fixes](../register-fixes-retested.md), by a model.

**How it showed.** One of seven nodes is a round trip of 400 or 600 ms from the rest. An upload breaks off at another node, and its client sends the whole stream to the far one. 13 of 30 such agents got 503 eight times in a row, and none of 43 on release 9. At 200 ms, 4 of 15 got one 503.

**Cause.** Since the fix of [far-node-misses-first-copy](far-node-misses-first-copy.md), a flagged request waits for the members' word. A streamed retry does so twice, for its upload and for its key. That makes about twelve trips in a row, which outlast its 3.8 s. Each 503 leaves a new sighting for the next try.

**Fix.** Every node is told of a broken upload, and flags it, so the leader could only name them all. A node that has heard of one now asks all at once, insists on the members' word, and makes no claim.
It also asks whether the key is used only if that can matter, which it cannot for a rewound stream with its own key. It does without no node that it waited for before.

| round trip, in simulated time | a keyed retry before | after |
|---|---|---|
| 200 ms | 2.5 s | 1.4 s |
| 400 and 600 ms | 503, and then 200 | 2.6 s |
| 700 ms | 503 each time | 3.0 s |

That is no longer than a stream takes there with no broken upload before it. The leader's verdict need not bring its hearsay.

**Test.** `TestARewoundStreamGetsThroughAtAFarNode` in `internal/server/httpapi` was marked as expected to fail. It now also has a key, and a real rest.
