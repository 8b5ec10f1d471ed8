# The register on real processes

An independent test of [the register](register.md), by a model that wrote none of it. Each node was a process in a network namespace of its own. The builds were 05431d30 and 5a365bd3, beside release 9 (4921c91d).

**The question for a machine of 32 cores.** With up to 30 nodes, does this build accept a retry that release 9 rejects, or reject an honest agent?

## Finds

| what happens | this build | release 9 | without the trigger | on 03d648bc |
|---|---|---|---|---|
| A retry's node, one of seven, is 170 or 200 ms from the rest. The retry overwrites its session's later write, or passes on a stale read. | 7, 8 and 8 of 8 | 0 | 0 | 0 |
| The same, if that node's packets are lost for about 2 s. | 12 and 9 of 320 | 0 and 0 | 0 | 0 |
| The members restart one by one during uploads that all get 200. The next whole PUT gets 400 for "the rest of a stream". | 10 and 10 of 10 | 0 | 0 | 0 |
| A chunked upload breaks off at the leader. Its rest waits at a node that is cut off, and becomes the shard when the cut heals. Three nodes will do. | 40 of 40 | 40 | 0 | 40 |

Reading the code found the first and the third. A claim counted a node as asked though it had not answered. And a slow upload was retold to all nodes, but its end only to five.
The random histories below led to the others. In the last, a streamed body has its only roll call before the commit, and makes no claim on its upload's flag.

## Random histories

Each history ends in a commit that must be refused, or is an honest agent's. The former follow a first copy (whole, stalled, broken, or half a head), an MCP cancellation, a dropped answer or a broken upload.
Nodes were killed, stopped, paused, made to stutter, or cut off in one or both directions, one fault at a time. The table has 3, 7 and 26 nodes, and 12 in scope `commit`, for 190 s each.

| | this build, 102 faults or calm spells | release 9, 103 |
|---|---|---|
| accepted, with neither node hit by a fault | 0 of 4,282 | 66 of 4,332, all after half a head |
| accepted, with the retry's node hit | 22 of 1,187 | 63 of 1,230 |
| accepted, with the first copy's node hit, as the known issues allow | 196 of 1,778 | 213 of 1,650 |
| honest histories at sound nodes that met a refusal | 0 of 2,675 | 0 of 2,618 |

Further runs had groups, 9 and 25 nodes of both releases, and an upgrade with `finalize` under load. They showed no other kind. In all there were 25,027 histories with this build.
The histories that read by a search prove nothing: the search also shows its shard, so their commits are always rejected. No history has a take.

## The record

[The independent check](promises.md) covers takes, parts and searches.

| nodes | faults or calm spells | requests | outcome |
|---|---|---|---|
| 3 | 10 | 334,820 | No violation. It counted 24 accepts of kb7 and kb11, and 51 of kb12. |
| 9 | 8 | 276,948 | No wrong answer. Accepts stopped for 1.1 s when the leader was cut off, on full cores. It counted 2 of kb7, and 64 of kb12. |
| 16 in scope `commit`, and 30 | 8 and 7 | 2.6 and 2.5 million | **Void.** Too many runs shared the machine, whose load reached 347. The nodes stopped answering the checker, and its audit never ended. A third run of that batch ran out of file descriptors. |

The void runs flagged ten reads, listings and pages of the feed, beside many late answers. Those may rest on commits whose outcomes the checker never learnt. That was not traced, and the records are gone.

## Leads

- Repeat the record on 16 and 30 nodes, each alone on its machine.
- With one of seven nodes 80 ms from the rest and no fault, both builds rejected 26 or 27 of 260 honest histories. Nearly all of those shown had committed at the far node, soon after a fetch at another.
- There, release 9 accepted 8 retries and this build 1, whose first copies were under 0.25 s old. On full cores it was 7 and 8.
- At 600 ms, 03d648bc gave 503 to 9 of 12 retries, and release 9 to 2. That is one run each, on a busy machine.
- A member or a standby that loses its seat during an upload is not told of the end. This is from reading.
- An operator's forced PUT makes no claim, so its node may not know of an upload that is merely slow. This is from reading too.
- Not tried: a flood that fills the tables of copies, 429s in the random histories, TLS, and tokens that end.
