# slow-node-passes-rest-of-stream

Status: fixed.

**Found by** the independent check of a record under faults, by a model.

**How it showed.** Three ready nodes were 100 ms apart each way. A chunked PUT broke off at one, and its rest went to another 10 ms later. That cut the shard short with 200, in 4 tries of 5.

**Cause.** A roll call leaves out a node that has taken over 150 ms. The check for [the rest of a stream](rest-of-stream-passes.md) took that node to have seen no upload.

**Fix.** If a node that was left out is only slow, that check asks again and waits 500 ms, as a commit does for the node that served its fetch.
A node that takes longer counts as one that cannot be reached, which is [still open](rest-of-stream-passes.md).

**Cost.** While a node is slow, each chunked, empty or large PUT with no digest waits for its round trip.
When a node hangs, those that come in the next 0.65 s wait up to that long, where they waited 150 ms. Later ones do not wait.

**Tests.** `TestTheRestOfAStreamIsRefusedThoughItsFirstNodeIsSlow` in `internal/server/httpapi` failed before. `TestStreamsWaitOnlyOnceForANodeThatHangs` bounds the cost. The finder's script now shows 0 of 5.
