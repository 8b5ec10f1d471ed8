# Faults on real processes

The tests in `internal/verify/faulttest` were written from the docs, apart from the code. No history broke a promise. What they
and the long runs found was lost requests, nodes that never came back, and memory. All figures are from a machine
with a load of over 100 on 32 cores. Each fix's parent commit has the code that lost.

## A rolling restart lost requests: 17d40ec
21 to 25 a run, on the test's calm workload. Shutdown closed idle connections at once, and the swarm wrote into
them without looking, which HTTP libraries do not. Now the node waits a second, in which busy agents get `Connection: close`
with an answer, and the swarm looks at a connection that has lain idle. None was lost in 6 measured restarts of a whole cluster.

I did not build the alternative, to keep listening with `/readyz` failing: agents would reconnect to the same node, and closing the
listener would then reset its backlog. An agent idle for over a second can still cross with the close, and HTTP/1.1 has no cure.
The test first counted such agents too, and for a while did not.

It does again. The client writes before it can have seen the close, and the server closes before it can have seen the request,
so no order of steps saves it; only not closing does. An unasked 408 or 503 before the close would turn the loss into an error, and was not built.
`--drain` now sets the wait. With it above the thinkers' pause, no lost request is allowed. With the default, a loss is excused only if it followed a second's
pause, ended within a second, and had not been applied. None was lost in 9 runs of each. The default stays short, because any idle connection makes a node wait it out:
the first run took 100 s, since `readgate up` had left one open to every node.

## A wait of 4.7 s in a rolling restart
It was the agents' timetable on starved cores. A paced agent's delay is added to every later request, so the figure is a backlog.
On four cores shared with other work, six nodes gave it again (1.2 to 5.8 s in eight restarts), while the slowest single request took 327 to 669 ms. In one log that I read,
requests were as slow before the first node was stopped. With no restart, at a quieter moment, it was 187 to 602 ms. Data on tmpfs gave the worse four. On twelve cores it was 15 to 80 ms.
In simulated time, where CPU is free, no request of a rolling restart took over 26 ms, and a test now holds it to 150.

## Nodes that never came back
- **One of two, on an empty or old disk** (dc30d2d). It waited for a leader that its absence ruled out. But a majority of two is both, so
  the other disk holds every promise, and the seat can be resumed. This is kept to maps of exactly two nodes: with a third, the
  survivor might not know that it had become a voter.
- **A garbled `node.json`** (56168f2). It could not be told from another node's. It has a checksum now.
- **A table cut short** (d10f8ce). Found by damaging each of 15 kinds of file in five ways. Pebble does not class that, or a missing format marker,
  as corruption. Taking every error at open for damage would be simpler, but one bad mount could then set aside every node's data.

## Two suspicions, both true: dc30d2d
- A second host with a live node's ID drew off its Raft messages, and the second of 100 commits missed a 20 ms deadline.
- 20 replayed reports of an earlier life moved the map from epoch 3 to 8. Lives are random, since a disk cannot be trusted to count
  them. So a new life must show that it has seen a map with the present one, which costs a restart one pulse.

## Split votes: c820cb4
5 of 100 scripted failovers passed 700 ms. With followers standing 30 ms apart, in the order of their seats, none of 240 did.
The tie-break in [elections](elections.md) was made at the same time; it now covers what skew leaves.

## Memory, with a budget of 512 MiB
| change | resident MiB | |
|---|---|---|
| Go's limit at nine tenths | 562–639 | |
| seven eighths, less 64 MiB (9a9466f) | 421–444 | A wrong step alone: with 1,700 agents a node, half its CPU went to the collector, and the term reached 14 in 150 s. |
| caches sized 256 MiB lower (4c4fa87) | 425, creeping to 548 in 30 minutes | I expected a Go leak, but the heap was level. The growth was in glibc's arenas, up to 14 MiB a thread. |
| one arena (3a444e4) | 428 or less for 8 minutes | 419 where the run before had 454. Its cost at the full peak was not measured. |

The run with 5,000 fixed names never had the CPU that it needed. It went through 41 terms, and 277,000 tries got 503.
So it shows that disk levels off, and nothing about false elections. The run with 1,250 agents had no election and no error.

## Overload: 63b4752
The limits on requests in flight ignored the budget. One run each, 512 MiB a node:

| load | limits | accepts/s | most resident MiB | elections |
|---|---|---|---|---|
| 15,000 agents at four times the peak | fixed | 140 | 511 | 4 |
| | by memory | 269 | 424 | 1 |
| 600 agents that rewrite 1.5 MB | fixed | 5 | 1,171 | 6 |
| | by memory | 43 | 437 | 0 |

## A paused leader on 6 nodes
It left a gap in accepts of 610 to 690 ms, where the election takes 300 to 350. I blamed the feed, which turned out to
hedge, and then the woken leader's list of silent nodes. That was a bug (a9b3e14), but not this one. See [elections](elections.md).

## Found by an independent check of `a4e9af4`
It recorded 1.7 million requests under 173 faults, and found no wrong answer. It failed one promise, and showed two gaps in the docs.

| what it saw | cause | change |
|---|---|---|
| With followers of four nodes paused in turn, commits on healthy nodes waited 550 ms, in 9 of 82 faults | One replica said that it was behind, the other was silent, and the query waited out its patience for the silent one | One that was behind is asked again. The worst wait in 44 such faults was then 96 ms |
| A GET answered just before the leader stalled did not replace the older read | The commit gave up on its receipt after 250 ms, and the election took 300 | The wait also goes by log time |
| 3 requests were reset in 24 restarts with a long `--drain` | Connections that had come since the last poll were in the listener's queue as it closed | It takes them first. None was reset in 24 |

A second check ran the same kit once, unchanged, on `260fa71`: 1.5 million requests under 164 faults, with no wrong answer and no promise of timing missed.
It counted 176 needless rejections (0.065%), all in sessions that had had a failed read. The kit has no network partitions and no real loss of power,
and it excuses any GET that lost its connection, where the docs excuse only one that lost it at the last write.

## A leader that woke held up the next one
The same kit, on `963f4b3`, failed the limit of 0.7 s in one of 49 losses of the leader: accepts stopped for 737 ms. We took that for a slow failover, and suspected three timeouts of 300 to 500 ms.
All of that was wrong. The record showed accepts again 310 ms after the pause, and the gap at its **end**, 5.5 s later. Earlier reports had gaps of 100 to 350 ms there, which passed unnoticed.

A trace of the new leader's loop showed one turn of 420 ms, with 34 answers to heartbeats in it, and 38 messages of 154,000 entries in all. A leader that has yet to find where a follower's
log matches sends it a megabyte for each such answer, and the woken node had answered every heartbeat in its socket.

| option | |
|---|---|
| fewer messages in flight | Not built. A follower with a slow disk would stop learning of commits, which its own agents wait for |
| past a ration, one entry at a time | Not built. It keeps to the letter of Raft's interface, but reading one entry back can take a record of 4,000 |
| **past a ration, no entries** | It bounds any catching up, too: Raft would fill a window of 16 MB in one turn |
| **one answer to a heartbeat a tick** | The ration alone would still send the same megabyte many times, if the answers came apart |

In four pauses of the leader each, the gap at its return was 432, 345, 236 and 201 ms before, and 12, 17, 20 and 13 ms with the ration.
In simulated time, a node that had missed 1.4 MB was sent 85 MB before, and under 2 MB after.

## More of the same kind
A model's review then looked for other work that one node's recovery puts in the way of the rest, and found four. The first two were shown in simulated time.

| work | the others' longest wait, ms | change | after, ms |
|---|---|---|---|
| The ration counted entries, and 1,024 of them may each take the disk | 207 to 290 at 100 µs a read; 1,000 and an election at 500 µs | It counts time, and a read is of 32 entries at most | 12 and 62 |
| A rebuild fetched 64 bodies at once, whatever their size, on the lane that commits' bodies use | 609 with bodies of 4 MiB at 1 Gbit/s; 16 with 32 KiB | A megabyte at a time, or one body | 70 |
| Moving a partition listed and sorted all blobs under a lock that applying needs | 41 to 54 with 150,000 blobs; 350 with a million | It holds no lock for more than 1,024 | not timed |
| When an absent node had caught up, the log that was kept for it went in one write, and its files in one burst | 63 for 100,000 records, on a disk in memory | 1,024 records a write, and the database's pause after each file | not timed |

A lane of its own for repairs would shield commits better, and was not built: it changes the wire format,
and the link under it is shared anyway. At 50 Mbit/s a commit still waited 232 to 365 ms.

The ration has a price where the majority needs a follower that is far behind. With 9,000 entries to send, the first commit took 29 ms and not 21 at a round trip of 2 ms, and 375 and not 155 at 50 ms.

## On bad links
The kit was then given delay, loss, repeated and reordered packets, flapping, and cuts combined with crashes and lost disks. In 4 million requests there was no wrong answer, and two scenarios of ten failed.

| what it saw | cause | change |
|---|---|---|
| For a second after its link had healed, a node served reads, and 48 commits that rested on them got `unread_target` | Probably its connection for queries, which carries the ledger, recovered later than that for submissions. Clogging that lane in a test gives the same | The ledger's repeat, every 100 ms, takes the submissions' lane |
| One GET was answered after 4,033 ms, where the limit is 4 s | We found one wait that ignored the deadline: for a fetch that a later request had begun. In a test, a request with 1 s took 3 | Each waits by its own deadline |

A commit that waits 250 ms in vain for a receipt on a slow link is still rejected. That came to 0.12% at most, and the docs now say so.

The whole kit then ran once, unchanged, on `6784929`: 27 scenarios, 8.3 million requests and 433 faults, with no wrong answer and no limit missed. The worst gap after losing a leader was 522 ms,
the worst wait after losing a follower 128 ms, and at a node's return 170 ms. Needless rejections were 0.03%. The two failures above had been rare, so one clean run says less of them than their tests do.
The kit has no loss of power, full or failing disks, or jumping clocks; the simulation has.

## Three commits waited 264 ms
On `46c28e9` the kit ran again: 28 scenarios, 8.5 million requests and 464 faults, with no wrong answer. It failed its limit of 250 ms for the loss of a follower once.
Of four nodes, one follower was cut off 110 ms after another node was ready again from its own cut. Three commits of 20 KB at that other node took 261 to 264 ms, and the rest 5 to 47.

We guessed at a lost message on the link that had just healed. A build that logged connections and failed tries met it again in one run of twelve, and nothing had been lost:

1. An idle connection between two followers had been through two cuts, and TCP's wait to retransmit had doubled past 2 s. It was given up, well after the last cut had healed.
2. That fails every call to the peer, those on its sound connections too.
3. `Stage` then had one acknowledgement, one failure and one silent holder, and waited 250 ms for the silent one.

Now a holder that was out of reach is asked again after 30 ms, and the acknowledgements so far still count. Queries had the same flaw, and took 575 ms in a test. Asking silent holders sooner was not built:
it would send every body twice to a slow disk. The same logs showed busy connections stuck in that way, which [the transport](transport.md#when-tcp-is-backing-off) now replaces.

The whole kit then ran once, unchanged, on `d390113`: 28 scenarios, 8.8 million requests and 466 faults, with no wrong answer and no limit missed. The worst gap after losing a leader was 525 ms,
the worst wait after losing a follower 125 ms, and the slowest answer 3,844 ms. Needless rejections were 0.03%. Nine runs of the scenario that had failed, on a build between, had no wait over 126 ms.

## An answer after 4.7 seconds

A rehearsal of the independent check, on overloaded cores, had one GET answered with 200 after 4.73 s, just as a majority returned. Twelve other answers in that run were 1 to 104 ms late, which the cores explain.

Reading the code gave a cause, though the record cannot prove it. An answer that is overdue takes one more round of Raft, and if its deadline had passed it was given a whole new one.
That was meant for slow downloads, but it also applied when the gateway itself had used up the time. A request could thus take two timeouts.
Now a deadline moves only by the time that the download took. `TestOnlyASlowDownloadExtendsAnAnswersDeadline` failed before the change.

## What faults cost, before ba61e43

The table in the docs was measured again at ba61e43, on half as many cores. Gaps in accepts are alike. Waits and recoveries are longer, and so are the waits without a fault. The two builds were not run alternately, so this shows neither a gain nor a loss. The earlier table:

Ranges of three runs at a tenth of the `peak` workload. Nodes and agents shared twelve cores of an AMD EPYC with other heavy work, which
is the likely cause of the one long gap without a fault. Agents used only the nodes that survived, and saw no error in any run. No follower's fault caused an election.

| fault | longest gap in accepts, ms: 3 nodes | 6 nodes | longest wait, ms | ready after its return, s |
|---|---|---|---|---|
| none | 20–390 | 20 | 25–651 | |
| leader killed | 30–50 | 20–60 | 42–63 | 0.7–1.0 |
| leader paused | 290–310 | 300–320 | 313–374 | 0.2–0.5 |
| follower killed | 20–30 | 20 | 13–40 | 0.6–1.3 |
| follower paused | 20 | 20–30 | 10–101 | 0.1–0.3 |
| either killed, back on an older copy | 20–70 | 20–180 | 23–339 | 0.7–1.6 |
| either killed, back on an empty disk (300 MB of shards) | 40–160 | 50–170 | 51–272 | 1.4–3.2 |
| all killed | | | | 0.4–1.0 |
| rolling restart, agents on all nodes, no request lost | 20–30 | 20–30 | 15–80 | |

## The independent check at `e85ec43`

The kit was written anew from the contract and the docs, by someone who had not read the code, and its limits were fixed before its first run. It catches 66 corruptions of a good record.
It ran unchanged on six 8-core machines that did nothing else: 18 scenarios on 3, 4, 5 and 12 nodes, with kills, pauses, partitions, empty and old disks, tokens, MCP and parallel commits.

**All passed**, with 3.2 million requests and 5 needless rejections. The slowest answer took 3,897 ms (limit 4,000), and the longest gap in accepts was 324 ms (700). The worst p99 with a node down was 53 ms for reads and 74 for commits (100 and 250).
On three separate machines, with the power cut on one, on another and then on all, and a partition between, 631,940 requests had no violation. Times were not judged there.

## The independent check with groups

A black-box client recorded every request while nodes failed, and the record was checked against the promises. Faults were aimed at relays in use, at other holders, and at two holders of one group, and `--groups` was changed under load.
One fault kept bundles from a third holder, and then froze the second and gave the first an old or empty disk. These are single runs, on builds from `f23ce3e` on.

| nodes, groups | faults | requests | outcome |
|---|---|---|---|
| 3 to 6, none | kills, pauses, cuts, old and empty disks, power cuts, a restore | 684,000 | no wrong answer |
| 3 to 9, one or two | the same, with lossy links, replaced hosts and changes of `--groups` | 1,362,000 | no wrong answer |
| 42, one | kills, pauses, cuts, old disks, changes of `--groups` | 122,000 | no wrong answer |
| 42, two | kills, pauses, cuts, old and empty disks, a kill of all | 138,000 | [an outage](bugs/restart-of-all-swamps-the-members.md), and no wrong answer once that was fixed |

Times were judged on three nodes and on six with a group, on quiet cores with disks in memory. Accepts stopped for at most 0.37 s for a lost leader, and 0.19 s for a lost relay. The worst p99s were 39 ms for reads and 46 for commits.
The 42 nodes filled their six cores. Their longest gap with one node down was 0.53 s, and their p99s reached 316 and 370 ms, so the promised p99s have not been shown at that size.

The first runs shared cores with a load of over 200. There five clusters were not ready a minute after a fault, and their records could not be checked whole. Three of those scenarios then passed unchanged on quiet cores.
One, of 42 nodes, was replaced by the two above, with a smaller load. The fifth is a long one, for expiring keys.

The check was then repeated once, at `f1de01b`, on 32 idle cores: ten scenarios, the long one included, with 1.9 million requests and 83 faults. It found no wrong accept and no loss.
With one node down, accepts stopped for at most 0.32 s, and the worst p99s were 21 and 32 ms. That includes the 42 nodes with two groups, under their small load. **The checker flagged two things, and so the run counts as failed:**

- A restore that was killed after 250 ms had opened the cluster already, so its repeat was refused. The check had assumed that it would not get so far. All that was restored was right.
- A read outlived a reset that was sent 50 µs after the read's answer, to a node that was cut off. That cost one needless rejection. [The next check](promises.md#flags-that-were-left) traces both.

Not checked: `cluster give-up-bundles`, zones, drains, quotas, parts, takes and TLS.
