# What MCP, TLS and the other routes add

Chosen: **an MCP read that repeats its connection's last is served as a GET, with neither its head nor its JSON parsed.** The code is `internal/server/mcpapi/repeated.go`.

Figures are µs for each accept, from single profiles of three nodes on four cores of a busy machine, with checked histories. An accept is about 9.3 reads and 1.2 commits.

## MCP
MCP added about 350 µs, and the aim was 150. About 130 were its commits' roll call. The rest was spread: a post's head was parsed and identified, its body was decoded twice,
and it took the steps of a request that might turn out to commit, through a pooled answer that was cold again after the round.

| option | verdict |
|---|---|
| Remember only who sent the head, and spare the library its folding of headers' names. | The profile bounds that at 25. On paper only. |
| A parser of our own for the usual post. | It would be a second reading of JSON, which could differ from the library's. On paper only. |
| **Compare the post with the connection's last read.** | The library has parsed that one. A post that differs only in its length, a plain ID and a plain name must parse alike. |

The comparison is safe only if the ID and the name that it finds are the ones that the parser found. So a post sets a precedent only if it has no backslash, and has each of the two members' names once.
A fuzz test holds the two against each other. A client that puts something new into each call, such as a progress token, is parsed as before.

| | before | after |
|---|---|---|
| package `mcpapi` | 57 | 23 |
| decoding the envelope and the arguments | 37 | 15 |
| parsing heads, and identifying | 30 | 9 |
| the rest of package `edge` | 84 | 59 |
| sending, which did not change | 135 | 119 |

The host was quicker in the second run, as the last row shows. Allowing for that, the gain is about 75.
Beside a profile of plain HTTP from the same minute, MCP then added 263: the roll call took 115 of that with its messages and wake-ups, and the server's own code 103.
Of those 103, 32 escape the content, at 5 GB/s, and 51 decode commits, a third of that in first touches of memory.

A later pair, at load 2, was worse: MCP added 382, of which the roll call's own code had 90, the server's 133, and first touches of memory 32. Its swarm was nearly full, so its batches were smaller.
At load 1 with the leader killed, whole runs took 1,455 before and 1,427 after. So the gain shows in its rows, and not yet in the whole, and **the aim is missed**.
What is left here is that each commit's content becomes a new string. Decoding it into pooled memory has not been tried.

We guessed that escaping waits for memory, and prefetched the content. It took 30 before and 27 after, and the prefetch 1.5, so that was taken out again.

## TLS
Once the agents' connections are [steady](proof-by-request.md), TLS added 51 in one pair of profiles, and 71 in another. In the first its records took 114 and tokens 5, and it spared 23 for closes and some of the kernel's copy.
An earlier figure of 160 came from runs so short that they probably still had handshakes. Nothing was changed.

Proof by the next request would save plain HTTP those 23 too. It was left, since an agent that changes its habits would meet a rejection that it does not meet today.

## A random node for each request
That added 126, of which the roll call had 60, views and stakes about 50, and the edge 28. Those agents share their connections, so no request finds its precedent.
One table of precedents for the whole node would cure that. But a collision of two hashes would then give one client another's token, where today it can only confuse a client with itself. It was not built.

## The other routes
One client timed each route on three nodes, with a shard of 1 KB and of 4 MB, and with folders of 10 and of 10,000 shards. These are the least of three to five times, in ms.
Every route took 1 to 4 ms on the small input.

| on the large input | ms |
|---|---|
| 1,000 edits | 370 |
| an edit that does not fit | 273 |
| a commit of 1,000 new shards of 2 KB | 100 |
| a new shard: plain, by MCP, chunked, and with gzip | 52, 41, 58, 91 |
| a JSON patch, and an add | 54, 30 |
| a copy, a diff, and a search of 10,000 shards that finds nothing | 25, 26, 25 |
| a GET, an MCP read, one edit, a PUT with a small change, and 10,000 changes from the feed | 7 |
| an append, an insert, a delete, a part, a take, a listing, and a session of 2,000 reads | 2 to 6 |

The edit that does not fit was the worst gap, since models often send one, and an edit that fits takes 7 ms. Its explanation folded the whole shard three times, a character at a time.
ASCII now goes through a table: `BenchmarkNoNearMatch` went from 102 to 13 ms for 1 MiB. Cyrillic took 161 ms before and 175 after.
