# late-ack-takes-back

Status: open.

**Found by** the checker, once in the 52 million requests of [an overloaded run on 120 servers](../many-servers.md), at `dadfb117`. It reported that a rejection had no grounds.

| second | took | request | answer |
|---|---|---|---|
| 50.318 | 106 ms | GET of a shard that the session had read before a rejection | 200, version 294972000 |
| 50.424 | 770 ms | GET of another shard | 200 |
| 51.825 | 81 ms | the commit | `stale_read`: the first shard, read 0, current 294972000 |

The agent read again, and its next commit was accepted. [Twelve servers](../twelve-servers.md#the-ninth-run) have since shown the same form once in overload, and in 26 of 26 printed cases in a collapse. [Sixty](../sixty-servers.md#what-was-checked) showed it in all 64 that were printed, of 190.

**Likely cause.** A take-back leaves a read of version 0 in place of what the fetch had replaced. A node takes an answer back if the network still seems to be losing it after half a second.
The next request took 770 ms, so the acknowledgement was probably held up as long. The node's side was not recorded, so this is inferred.

If so, the node did what [the guarantees](../../docs/guarantees.md#when-a-fetch-is-delivered) say, and rejected in doubt. But the checker allows for that only if the fetch itself took half a second.

**Traced.** In [a later run on twelve servers](../fleet-hour.md#the-second-run) the nodes logged each take-back. Its history had two such rejections, and both fetches had been taken back after 0.8 s with no acknowledgement. Their client had had them after 0.14 s.
All 340 take-backs of that run were for a missing acknowledgement, and none for a reset. The earlier runs' cases still have only their form.

**Reproduced.** On three real nodes, a firewall dropped a client's acknowledgement of a first fetch, and its further packets for 0.7 s. The fetch took 4 ms and the next request 860. The commit was then rejected for a take-back, in two runs of two. It was accepted in both runs without the drop.

**Why the node takes it back.** After half a second it has sent the same packets, and has heard nothing, in both of these.

1. The client has the answer, and its acknowledgement is being lost.
2. The answer is being lost. The client gives up, and commits at another node.

The second commit must be rejected, and its node may be unable to reach this one by then.

**What is left to try.** A later request on that connection proves the delivery, so the node could then undo the take-back. But that has left a read of version 0, which only a fetch after a decision replaces, and which may stand for other lost answers too. An undo needs an event that ends just one answer's share of it. That was not built.
Showing the take-back only to roll calls, and logging it when the connection ends, would need no undo. But it would be lost if the node died meanwhile, and the second commit would pass. That trades a needless rejection for a wrong accept, so it was not built either.
The checker has been left as strict as it was, since a client's record does not show a lost acknowledgement.

**Test.** `TestAnswerThatIsAcknowledgedLatePermitsAWrite` is marked as expected to fail.

**Seed 23 at `3c96b044`** met this in a run with no faults, which is checked strictly. The simulation's network had held a merging agent's answer for 830 ms, and the node took it back after 500.
The other agents that have such habits by chance have them only in runs with faults. Merging agents now lose packets only in those too, and still hang up and drop answers in any.
A model that had not written the change agreed that the test was wrong. It noted that a needless rejection after a loss of 200 to 500 ms could now hide, and that seed 23 has become another run.
