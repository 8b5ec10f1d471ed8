# unread-target-while-regrouping

Status: open.

**Found by** the independent check of the promises, by a model.

**How it showed.** Nine nodes were all up, and `--groups` had gone from 2 to 0 half a second before. A session fetched a shard at one node in 7 ms, and sent an edit of it to another 22 ms later. That got 409 `unread_target` after 35 ms.
The second node had just answered nothing for about 15 ms, and its reads were taking 25. The docs allow this rejection only after a longer stall, or a wait of 250 ms.

**Cause.** Not found. The commit took about three rounds, so its node probably saw the fetch, and dated the commit's arrival before it. That could only reject. But the record does not show that the node saw the fetch.

**What was tried.** A build that logs each such verdict ran three more series of changes of `--groups`, with 20 more agents that only fetch and write. And a node was stopped for 30 ms around the fetch and the commit, 356 times, on old and new connections.
Neither showed it again, so there is no test.
