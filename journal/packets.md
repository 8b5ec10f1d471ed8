# Packets between nodes

On separate machines the network costs CPU by the packet, and hardly by the byte. On 60 servers `3862369` sent 34 packets for each attempt,
where a model of the same design sent 13. About 8.5 of them are the answers to agents. Nothing said what the others were for.

## How they are counted

The transport counts frames, bytes and socket writes by a frame's first byte, which is its kind (`d86bc6a`). They are the `readgate_peer_` metrics.

- All answers used to have one kind, which would have put most bytes under "reply". An answer now repeats its call's kind, with one bit set.
- Several frames can leave in one write. It is charged to the first of them, so a purpose with far fewer writes than messages mostly rides with others.
- Writes are counted beneath TLS, which makes one for each record of up to 16 KB. TCP's own acknowledgements are not counted.
- The counts are taken in the goroutine that writes, so a request pays nothing for them.

## The starting point

    go run ./bench/compare --quick --traffic --nodes N --server-cores 12 --warmup 8s --loads 2 -- --scale 0.5

This is the protocol of `3862369`, with the counters added. There is one run of 10 s for each size, with 2,500 closed-loop agents and 100,000 shards.
All nodes shared 12 cores of a busy machine, without TLS, and every node had agents. No history had a violation.

| | 3 nodes | 12 nodes | 24 nodes |
|---|---|---|---|
| attempts/s | 6,915 | 6,136 | 3,917 |
| µs of CPU an accept | 1,088 | 1,765 | 2,560 |
| read p50 / p99, ms | 12 / 31 | 16 / 41 | 38 / 112 |

Cells are messages / socket writes / bytes, for each attempt, over all nodes. An empty cell is under 0.0005 messages.

| purpose | 3 nodes | 12 nodes | 24 nodes |
|---|---|---|---|
| `contents_reply` |  | 0.90 / 0.49 / 21,928 | 1.91 / 1.61 / 35,263 |
| `contents` |  | 0.90 / 0.40 / 71 | 1.91 / 1.50 / 102 |
| `submission` | 0.53 / 0.43 / 935 | 0.67 / 0.63 / 1,387 | 1.26 / 1.19 / 1,439 |
| `beat` | 0.01 / 0.01 / 0 | 0.14 / 0.14 / 1 | 0.87 / 0.87 / 7 |
| `view` |  | 0.76 / 0.37 / 42 | 0.93 / 0.72 / 51 |
| `ledger` | 0.38 / 0.32 / 16 | 0.54 / 0.49 / 16 | 0.73 / 0.68 / 20 |
| `view_reply` |  | 0.76 / 0.26 / 230 | 0.91 / 0.60 / 277 |
| `verdicts` | 0.53 / 0.03 / 93 | 0.67 / 0.19 / 133 | 1.27 / 0.45 / 159 |
| `feed_reply` |  | 0.18 / 0.11 / 2,805 | 0.43 / 0.42 / 3,297 |
| `feed` |  | 0.18 / 0.12 / 9 | 0.43 / 0.41 / 22 |
| `stage` | 0.20 / 0.17 / 2,527 | 0.31 / 0.31 / 4,041 | 0.31 / 0.31 / 4,307 |
| `stage_reply` | 0.20 / 0.10 / 5 | 0.31 / 0.29 / 8 | 0.31 / 0.31 / 8 |
| `raft` | 0.18 / 0.17 / 2,096 | 0.20 / 0.17 / 2,121 | 0.28 / 0.17 / 2,135 |
| `pulse` | 0.01 / 0.01 / 1 | 0.05 / 0.05 / 8 | 0.17 / 0.16 / 24 |
| `echo` | 0.01 / 0.01 / 1 | 0.05 / 0.05 / 4 | 0.17 / 0.16 / 13 |
| `heads` |  | 0.16 / 0.07 / 10 | 0.17 / 0.12 / 10 |
| `heads_reply` |  | 0.16 / 0.05 / 8 | 0.16 / 0.10 / 8 |
| `revisions` |  | 0.08 / 0.04 / 3 | 0.11 / 0.09 / 5 |
| `revisions_reply` |  | 0.08 / 0.04 / 186 | 0.11 / 0.08 / 243 |
| `turn_news` | 0.04 / 0.03 / 2 | 0.04 / 0.04 / 2 | 0.04 / 0.04 / 2 |
| `failure` |  |  | 0.02 / 0.01 / 1 |
| **all** | 2.08 / 1.28 / 5,677 | 7.13 / 4.29 / 33,012 | 12.49 / 10.01 / 47,393 |

On 24 nodes the ten writes fall into these groups:

| group | writes an attempt | purposes |
|---|---|---|
| cache misses | 3.5 | `contents`, `heads`, `revisions` and their replies |
| talking to the sequencer's members | 2.7 | `submission`, `verdicts`, `ledger`, `pulse`, `echo`, `turn_news` |
| looking up a commit's session | 1.3 | `view` and its reply |
| keeping connections alive | 0.9 | `beat` |
| the feed | 0.8 | `feed` and its reply |
| storing rewritten bodies | 0.6 | `stage` and its reply |
| Raft | 0.2 | `raft` |

- The misses are overstated. The caches had only 8 s to warm, and the nodes shared one machine's memory budget.
- A node had only 160 attempts a second, so whatever a timer sends weighs more here than on a full cluster.
- Beats grow with the square of the nodes, and are sent on busy connections too: both ends of up to three lanes send two a second.
  That is 3,400 writes a second on 24 nodes. By arithmetic it would be 21,000 on 60, and 59,000 on 100.

## Six separate machines

Six 4-core servers, with TLS between them, had 5,000 closed-loop agents from three other machines. Each row is one run of 10 or 15 s.
Three machines were too few for the agents, as the floor's waits show, so only the packets should be compared.

| | attempts/s | read p50 / p99, ms | packets sent an attempt |
|---|---|---|---|
| the floor | 7,408 | 17 / 59 | 8.7 |
| the model, with few sources and no lookups | 7,124 | 20 / 63 | 11.3 |
| `3862369` | 6,118 | 33 / 78 | 12.8 |

The build with the counters made 3.0 socket writes to other nodes for each attempt there. The packets are those of the network interface that the nodes use.
A first try took them from TCP's count of segments, and got 125: this network is a tunnel over TCP, whose own small segments are in that count.

## One message in a tick

| change | commit |
|---|---|
| A frame can wait up to 2 or 10 ms on a busy connection for another's packet. Commit indexes, heartbeats and repeated ledgers do | `deb9e7f`, `4fe1c22` |
| An end sends a beat only if it has received a frame and had nothing to send for half a second, and expects a byte only after it has sent a frame | `deb9e7f` |
| A tick's batches share one submission, and other operations wait for the next tick's | `4fe1c22` |
| The feed is pushed, for half a second at a time | `4fe1c22` |
| With ten or more busy gateways the leader asks for 0.1 ms of tick for each, which holds it to 10,000 submissions a second | `4fe1c22` |
| In a large cluster an announcement goes to a neighbour, and the leader's copy rides with the next submission | `f65c2cb` |

Twelve nodes, with the command above, one run each. In both builds the members had no agents, and gateways kept their sessions' views.
The changes were measured together; each has a row of its own, so the table still tells them apart.

| socket writes an attempt | `4aff025` | `f65c2cb` |
|---|---|---|
| to the leader: `submission`, `ledger` | 0.85 | 0.37 |
| to a neighbour: `witness` | | 0.55 |
| `verdicts`, `raft` | 0.63 | 0.71 |
| the feed | 0.61 | 0.31 |
| `beat` | 0.11 | 0.01 |
| `pulse`, `echo` | 0.10 | 0.09 |
| misses and bodies | 1.37 | 1.40 |
| **all** | 3.70 | 3.49 |
| attempts/s; µs an accept | 6,633; 1,619 | 6,687; 1,647 |

On three nodes, messages fell from 4.10 to 1.94 an attempt and writes from 2.19 to 1.45; see [leader.md](leader.md).

- **Witnesses move packets and save none.** An announcement must leave before its answers, and the next submission is up to a tick away. A gateway announces once for its
  verdicts and again as each fetch of content returns, so on 60 servers the leader would get two or three announcements for each submission. Holding answers for the next tick was not built: it would add a second wait to every read.
- Heartbeats hardly fell, since two thirds go to followers, with which a gateway has no other traffic on that connection.
- An idle connection is no longer watched. If its peer has gone, the first frame finds that out, by a reset or two seconds of silence. Failover does not rest on that: Raft and heartbeats keep their connections busy.
- Nine gateways are asked for no longer tick, so that rule has only its unit test. It was not run on a large cluster here.
- Not built: a feed that is pushed only when some request waits for it. It could save 0.3 writes an attempt here, and would add a round trip to a read of a shard that was just written.
