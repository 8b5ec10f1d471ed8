# grounds-are-not-traced

Status: fixed.

**Found by** the independent test of the fixes to dropped answers and refusals, by a model.

**How it showed.** A GET lay unread at one node, and the session appended to that shard. The node paused for 200 ms, and the client dropped the answer and sent a PUT to another node. That was accepted, 5 times of 5, and erased text that the session had never seen.

**Cause.** The append's record has the fetch only as a ground, and views showed no grounds. So the commit [traced](../roll-call.md#tracing-a-fetch) nothing, and did without the paused node after 50 ms. After 4 s it held no roll call at all. Edits and conditional GETs had the same gap.

**Fix.** A view lists the grounds of its reads. A commit holds a roll call for those of the shards that it copies or needs a read to write, and traces them. So do a conditional GET and a diff. A blind write traces none. Sessions have grounds only from version 8.

**What it left, until version 9.** A record keeps eight grounds, and merges the oldest. Only the first and the last of those merged are traced. That is part of [forgotten-answers-cut-trace-short](forgotten-answers-cut-trace-short.md).
A commit that itself echoes a diff does not trace its base. That is a case of [dropped-fetch-still-helps](dropped-fetch-still-helps.md).

**Cost.** A view has a name and a position for each ground. An agent that keeps editing or polling a shard without fetching it whole again waits for its first fetch's node, if that is slow.

**Tests.** `TestRequestWaitsForTheSlowNodeThatServedAGround` and `TestAppendWaitsForNoNodeThatServedAGround`.
