# late-ack-takes-back

Status: open.

**Found by** the checker, once in the 52 million requests of [an overloaded run on 120 servers](../many-servers.md), at `dadfb117`. It reported that a rejection had no grounds.

| second | took | request | answer |
|---|---|---|---|
| 50.318 | 106 ms | GET of a shard that the session had read before a rejection | 200, version 294972000 |
| 50.424 | 770 ms | GET of another shard | 200 |
| 51.825 | 81 ms | the commit | `stale_read`: the first shard, read 0, current 294972000 |

The agent read again, and its next commit was accepted.

**Likely cause.** A take-back leaves a read of version 0 in place of what the fetch had replaced. A node takes an answer back if the network still seems to be losing it after half a second.
The next request took 770 ms, so the acknowledgement was probably held up as long. The node's side was not recorded, so this is inferred.

If so, the node did what [the guarantees](../../docs/guarantees.md#when-a-fetch-is-delivered) say, and rejected in doubt. But the checker allows for that only if the fetch itself took half a second.

**What is left to try.** Hold up a client's packets for 0.7 s just after it has had an answer, and see whether this history results. The checker should then also allow a take-back if the session's next answer came that late.
It has been left as strict as it was. There is no test, since this has not been reproduced.
