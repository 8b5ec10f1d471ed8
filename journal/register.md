# The register: one roll call for every size

## The problem

On sixty servers release 9 made 12,670 and 17,623 accepts a second of 36,000 attempts offered. With the roll call switched off the same machines made 29,839 and 29,137.
The independent review of large clusters, by a model, found the loop: a late commit was told to every node, and flagged there for an hour. Every flag went to every node in each tally. That made more commits late.
Three thresholds, at 8, 24 and 48 nodes, chose among tallies, archives, canvasses and a second hub. Each had been added for one collapse ([marks](marks.md), [canvass](canvass.md), [many nodes ask](many-nodes-ask.md)).

## The design

A commit needs only the least of all marks, and to know who has its own few flags. It passes the leader anyway.

| part | rule | where |
|---|---|---|
| Flags | A node reports their changes, numbered, with its submissions. They go no further than the leader. | `register.Hear`, `rollcall/flags.go` |
| Claim | The sequencer checks that no unasked node has one of the commit's flags, and else names those. Echoes of the commit's own process do not count. | `register.Check` |
| Marks | A summary has every node's mark, about 9 bytes each, and no flag. A commit asks at most two nodes for want of marks, and else waits. | `rollcall/shortlist.go`, `waiting.go` |
| Telling | A doubt goes to the members and two standbys, and a copy is withdrawn when it ends. | `rollcall/tell.go` |
| Uploads | A chunked PUT waits for marks, and asks the leader who has flagged its shard. A short PUT's commit claims that nobody has. | `rollcall/claim.go` |

Among three nodes "at most two" is all the others, so they ask each other as before. That is the only number that depends on the size.
The leader keeps a refused copy's flag until its own node drops that, also if a retry has had an outcome elsewhere.
Before `finalize` there is no register, and every roll call asks all.

## Nothing that was rejected may pass

[The races](races.md) were recorded on the old design first, by somebody who wrote none of this. Four holes were closed:

| hole | cure | cost |
|---|---|---|
| The copy's node is cut off from all members, but not from some other node. The prototype let seven such histories pass. | A member is overdue after 20 ms, or twice its usual time. While most are, the node tells everybody. It also probes the members when the leader falls silent, and a node that hears of a doubt reports at once. | N messages for each batch, while that lasts |
| The copy's node dies, and then all members restart together. The races found this one; the review had not. | A member that loses its connection to a witness tells everybody what it has heard from that. A new member is told all that the others have heard. | N messages for each batch, once |
| The copy's node loses power, hangs or is cut off, which breaks no connection, and the members restart. Or it is a member, and all three restart. Or the retry's node reaches none of the members that have heard. Thirteen races showed these. | Two standbys hear what the members do: the next other nodes after the witness. They flag it, and tell a new member. Telling all once a witness is silent was not tried, since the members may restart sooner. | Five hearers in place of three |
| The nodes that are behind may be cut off from the leader alone. | Stragglers are asked directly, however many there are. | Up to 4,000 questions a second to each |

Two windows are wider than they were, and both need several faults within milliseconds. A node that has just been cut off from all members, and dies within 20 ms of a refusal, used to reach its one remaining peer. And a copy is lost if its node, all members and both standbys restart or die before any is back.
To hold each refusal until a member had acknowledged it would close the first. It was not built: a broken upload has no refusal to hold, and under overload each 429 would take a goroutine and a round trip.

One rejection without a cause has gone. A commit with replaced reads used to be rejected if its own node could not reach some other, which it found out by asking all every 2 s. Now that node's mark counts, unless this node has had cause to ask it.

## What lost

The first two are the review's prototypes, with its figures: one run each on sixty servers, with no history checked.

| design | figures | why not |
|---|---|---|
| A summary of a fixed size that names three nodes; a commit waits until all the rest have passed | 17,939 to 22,984 accepts a second | The wait had no bound, and a fourth node that was cut off from the leader was never asked. |
| That, with bets on the marks and a bench for late nodes | 20,422 | Above 27,000 a second each commit bet three times. The bench let 42 of 96 stale retries pass. |
| Holding the commit at the leader | not built | A relay stores a whole bundle, and the log rules on it once. A held commit would need a stream of its own past the relays, so the leader would carry the payloads just when it is busiest. Waiting at the gateway sends nothing, and costs about one trip more. |
| A late node gives up its listener | not built | It is the only sound way not to wait for a node: while one listens, a copy may lie in its socket. But agents that know only that node's address would be refused, and so would its probes of health, after three pauses of 50 ms. [The bug](bugs/quick-commits-wait-for-slowest.md) stays open. |
| Witnesses by the session's hash | | Every commit would have to ask them. |
| Doubts as events in the log | | An outage has no log, so the telling would stay too. |

## Wrong guesses on the way

- **Every commit should want marks.** Blind writes then kept all nodes reporting. They now claim only what the members have been told, and need no summary.
- **The probe of the members can share the telling's goroutine.** A node that was deaf to them then had each doubt wait behind a call of 500 ms. A marked test of a needless rejection passed, which gave it away.
- **A commit waits for stragglers as long again as it has waited.** After an election that was 350 ms. The time now counts from the new leader's first summary.
- **A report that rides can ask for marks.** On an idle node the answer came too soon, and by way of a relay. Such a node now also asks directly, and the leader holds that answer.
- **One lock will do for the register.** A page of 8,192 flags took 5 ms on a busy machine, and after a flood 120 nodes would send theirs at once. The index now has 256 shards, pages have 2,048, and a lost process's flags are swept out later.
- **A commit can check its upload again with the request's head.** A parked commit has none. Half of the first 16 seeds crashed.

## Seeds that failed the audit

These seeds of `a5415008`, among about 1,000, failed the audit of skipped roll calls. Only in 4101159 was the commit accepted, and it was not stale.

| seed | cause | state |
|---|---|---|
| 4100352 | [A node that had never reported counted as having looked.](bugs/empty-mark-passes-in-new-cluster.md) | fixed |
| 4100815 | [A refusal that is not stored had ended the first copy's entry.](bugs/kb7-retry-after-503.md) | open |
| 4101159 | [The first copy was not yet identified, and its retry had another path.](bugs/kb7-retry-after-503.md) | open |
| 4100142 | The audit is wrong. The copy that it found came 4 ms after the commit, at position 365, and the commit was judged from 364. `widenSpan` ignores such a copy, but the audit compares it only with the session's last change, at 367. | The audit now asks both, as the product does. This seed and 4101481 then passed. |

The last is probably commoner since a short PUT waits for marks from after its arrival. Those cover any later view, so it no longer asks again when its session changes.

## The first run on sixty servers

It missed: 15,459 accepts a second cold and 17,263 warm, against 31,458 and 29,333 with no roll call. At 22,000 offered the median commit took as long as the median read. Three to five hosts had lost 15 to 65% of their cores.
The design had assumed that a late node is late to the leader too. A starved one is not: it answers a call at once, and takes 600 ms to get through its sockets.

| what the run showed | cause | change |
|---|---|---|
| 30% of all rejections were needless | A commit with replaced reads gave a node 150 ms, and was then rejected. Its agent read again, which added load. | It waits up to a second for the mark of a node that still reports. |
| | A member that dropped hearsay for want of room counted as no witness. | It stays one. The copy's own node has it, or is no witness itself. |
| Two commits in three waited 143 to 187 ms | An empty call made a starved node count as back, so it was waited for again and again. | Only an answered question does. |
| | A commit waited for its turn to ask a node for which it would not wait, and then wanted newer marks from all. | It does neither, unless the leader misses that node too. |
| The leader's order took 32 ms, and not 5.5 | A claim took 5 µs on the sequencer's goroutine, nearly all in misses of the cache. | Claims are checked on the connections' goroutines. The sequencer repeats only those that fail. |

These were made together, so what each gains at that size is not known. With them and a sound leader the same load made 27,263 and 30,877 accepts a second.
With a starved leader it made 12,850 and 13,939, and later builds made 57 to 81% of what no roll call does. [Sixty servers](sixty-servers.md) has all the runs.

Two tests are looser than they were. A loss of all reports now lasts a second, since without any the nodes do ask each other; a lost tally used to leave the canvass. And a node that has failed to answer must first have been asked.

## On one machine

Three alternating runs on 32 quiet cores, release 9 against `40be2343`. The quick commits are on 24 nodes with round trips of 10 ms.

| | release 9 | the register |
|---|---|---|
| three nodes at load 4: accepts a second | 12,596, 15,555, 14,708 | 13,803, 14,413, 13,570 |
| µs for each | 892, 733, 775 | 823, 779, 829 |
| the same at load 1 | 1,022, 931, 884 | 1,096, 964, 1,016 |
| a commit right after its fetch, less a read: median ms | 34, 34, 33 | 24, 24, 24 |
| the same while three nodes keep pausing | 99, 98, 97 | 64, 68, 69 |

Three nodes may be up to 7% slower. The ranges overlap, and in a profile no function of the roll call had 1%.
The first build took 52 ms in the fourth row. It wanted marks from after the commit's arrival where marks past the fetch will do, and the leader answered a node's waits one at a time.

## What still asks or tells every node

The givers of a fork or a join with reads in reserve, word of an upload that has broken off, and S3 tools' rejections. Each is rare, and batched.
