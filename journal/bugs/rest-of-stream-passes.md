# rest-of-stream-passes

Status: narrowed. Most of what is left is a limit of the idea. Some rests after all nodes have restarted are open, and so is a short rest while its first node is slow.

**Found by** a model that read the manual's caveats against the promises.

**How it showed.** A streamed PUT broke off, or got 429 or 503 before its end. Its retry had only what was left of the stream, and cut the shard short with 200.

**Cause.** A node [remembered such a write](spent-stream-empties-shard.md), but doubted only an empty body after it.
A first fix doubted a chunked body too. It kept one entry for a session and shard, at one node, and looked once before the body came. So the rest passed at another node, after a restart, [at a paused node](paused-node-takes-rest-of-stream.md), and with a `Content-Length`.

**Fix.** There is one rule. **Content with no digest gets 400 if it may be the rest of an upload of that session and shard which has had no final answer, at any node.**

- Each upload that is chunked, or over 64 KiB, is a *sighting* in the table that [the roll call](../roll-call.md) shares. It is entered before its first wait, under its sender if its session is not known yet.
- The other nodes are told when it breaks off or has taken 50 ms, so the doubt outlives its node. They tell a node that restarts.
- Such an upload, and an empty body, asks all nodes once it has come whole. A short body with a length shares its commit's roll call.
- A body is no rest if it starts as a chunked first copy did and does not repeat that start, or if it is too long for what a stated length had left.
- A first copy that is still coming is given 250 ms to end, so parallel uploads are mostly left to rule 12.
- The refusal ends the doubt at all nodes, [except for an empty body](refused-rest-lets-empty-pass.md). A doubt lasts for ten minutes.

One sibling was found: a stream that is refused as too large, and cut off while its client still sends. Its rest may be small enough, so that cut counts as a break.
Nodes tell and ask each other only in version 8.

**Results.** Python's `requests` sent 908,890 bytes to one of three nodes, from a generator and from a file. The upload broke off, and the program retried. Every retry that rewound was accepted at once. Of four that did not, these cut the shard short:

| the first node | the retry went to | before | after |
|---|---|---|---|
| was killed | another | 4 | 0 |
| was killed, and restarted | the same | 4 | 0 |
| was paused until after the retry was sent | the same | 4 | 0 |
| was paused, and had just resumed | another | 4 | 0 |
| was paused before the upload, and still is | another | 4 | 4 |

**What lost.**

| option | why not |
|---|---|
| Refuse every body with no digest after an unanswered stream. | It would turn away each client that rewinds. |
| While a node is silent, accept a stream only when the same bytes come a second time. | It would close the first row below. But chunked is how Node.js sends by default, and all those writes would fail for as long as one node is down. An agent that reads again and writes a new text would never get through. |
| While a node is silent, reject a stream with 409 unless its session has just been rejected and has read again. | This was not built. An agent that reads again would get through. But that second upload can break off just as the first could, so as many of the accepted streams would be rests as now. |
| Delete the test of Node's order of headers for an empty body. | It is the only guard if the first copy's node cannot be reached. |

**Second fix.** [Whatever a node forgets, rejects.](../forgetting.md) An upload that a flood pushes out of the table leaves its tag in a filter. After a restart, a fetch from before it permits no stream.

**Third fix.** A short body with a length used to rest on the flags that the leader had by chance. A rest that was sent at once overtook those.
Its commit now needs every node's mark from after its arrival, as one that MCP can cancel does, and asks those that it asks about uploads too. Among three nodes that is a shared call to the others. Among more it asks nobody, and waits for a summary.
Nothing cheaper can be sure: a first copy may reach an idle node a moment before its rest reaches another, and only that node's later word shows it.

| real processes on a busy machine, one run each | before | after |
|---|---|---|
| three nodes: shards cut by 200 rests that were sent at once | 44 | 0 |
| seven nodes: the same | 26 | 0 |
| either, if the upload had lasted 5 ms | 0 | 0 |
| a create's median on three nodes, and on seven | 3.5 and 4.3 ms | 5.3 and 6.2 ms |

So each PUT without a digest takes a round trip more, and a node that becomes slow holds some up by 50 ms. One with a digest, a POST and a PATCH pay nothing.
The first form let the race `members/39` pass a stale retry, in 8 schedules of 8. Its first copy used to be decided just before its node was cut off, and now still waited, untold. Such a PUT is now told of if it lingers.
`TestAShortRestIsRefusedThoughItOvertakesAllNewsOfItsStream` failed before. The two tests in `marks_linux_test.go` now send a digest, so that their PUTs still rest on old marks.

**What is left.** In these rows, every node that can be reached gets the same bytes in both histories.

| must be stored | looks the same |
|---|---|
| A node is away. A client streams a short text to another. | That text is a rest. Its first copy went to no node, or to one that has been paused or cut off ever since, or that died within about 50 ms. |
| An upload breaks off, and is sent again from its start. | The text had that start twice, and this is its rest from the second. |
| An upload without a key breaks off. The next body is refused, and the program sends a new text. | [The refused body was another write](other-key-ends-doubt-of-stream.md), and this is the rest. To refuse a second or a third body only moves the pair that far on. |
| A session writes a short text while a slow upload of its own is under way (rule 12). | That upload has broken off, its node has not been told, and this is its rest. |

Two cases are not alike, and are open. [The attempts](../forgetting.md#what-lost) have figures.

- A rest of at most 64 KiB with a `Content-Length` can overtake the news from a node that takes over 50 ms to answer. To wait 500 ms, as a stream does, would have a node that hangs hold every PUT past the promised 250 ms.
- After every node that knew of the upload has restarted, a rest passes unless it needs a fetch to permit it, and is chunked or large.

**A file of sightings** was built for the second case (`ed91c920`), and is not in the product. Each node saved the last 4,096 words that it had given or heard, at most four times a second, and took them as hearsay at its start.
After a kill of three nodes, a chunked and a short rest that would have created their shard got 400, and a new text passed after a second such kill. Six seeds passed, and the checker needed no excuse.
But any client could then have every node write and sync a file. By the code, that spends a full disk's reserve and then stalls the node. It needs a write that can be put off, a last save at a clean stop, and a timing beside the log. That is the fix left to try.
To let the session's own write permit no stream would close only one of the three kinds, and still needs that excuse.

A first copy that gets 401 has no session, and casts no doubt.

**Cost.** A chunked, empty or large PUT with no digest waits for a round trip to every node, and once for 150 ms if one is silent.
After a broken upload, a new or a repetitive text gets one 400, now also as a buffer. So does a whole retry of a chunked body of which no byte had come, and a write after a slow upload whose node was lost just as it ended.
A 429 or 503 waits for a slow stream for a second, and then for its next bytes.

**Tests.** They are in `internal/server/httpapi/spent_test.go`. `TestTheRestOfAStreamIsRefusedWhereverItGoes` was marked as expected to fail, and now runs on three nodes.
`TestTheRestOfAStreamIsRefusedThoughItsNodeDiedAtOnce` and `TestAnotherWriteLeavesTheDoubtOfAStreamWithoutAKey` mark two of the limits. `TestTheDoubtOfAStreamOutlastsAFloodOfBrokenUploads` and `TestTheRestOfAStreamIsRejectedThoughEveryNodeHasRestarted` show the second fix. The simulation allows that 400 only for a PUT beside a chunked one of the same session and shard whose end the node may not know of, and once at each node.

**Four seeds after the fix.** Seeds 456, 466, 492 and 508 failed at `8532b0e9`. In each a PUT with a length was still in flight when its session sent a chunked one for the same shard and hung up, and the first got the 400.
The simulation allowed that only if the chunked one had been sent first. But a retry can overtake its first copy, so no node can tell the two orders apart, and the simulation already allowed either for two chunked ones. It now does for these too. The four seeds pass with only that change.

**What the wait for marks costs,** on a quiet machine of 32 cores. These are three alternating runs of `bench/compare --quick` on three nodes, of `18856c31` and its parent. Among three nodes every PUT without a digest now asks the other two.

| | before | after |
|---|---|---|
| at load 1: the median commit, ms | 5.8 to 7.1 | 12.2 to 14.5 |
| at load 1: CPU for each accept, µs | 934 to 1,063 | 1,024 to 1,165 |
| at load 3: the median commit, ms | 14.8 to 19.2 | 30.2 to 38.4 |
| at load 3: accepts a second | 12,569 to 14,142 | 12,226 to 13,845 |

No cluster of many servers has run it.

Against release 9, in three more such runs of `183c581c`: at load 1 the median commit took 11.5 to 12.4 ms against 5.2 to 7.1, and an accept 996 to 1,095 µs against 858 to 1,024. At load 3 they made 13,169 to 13,810 accepts a second against 12,375 to 14,736.

**Another spelling.** An upload's tag hashes its path as it is spelt. In seed 4301371 a whole retry at `a%2Fshard1` left the doubt about `a/shard1`, and the next PUT got 400. By the code, a rest that is sent under another spelling passes. No library is known to do that.
