# Earlier figures, and the targets that they were held to

The manual once kept every measured figure, from over a dozen builds. It now has only the latest of each kind, so the rest are here as they stood, with the builds that they name.
Where a passage says "this version" it means release 8, "the release" is release 7 (`d6ae0848`), and "an earlier build" is from before that.

## Performance

Three nodes that share 12 cores accept **about 11,200 commits a second** with a p99 within 25 ms for reads and 50 ms for commits, in scope `commit`. That keeps about 9.5 cores busy.
Runs lasted 7 s. One of the three missed the limit for commits, with 61 ms. At longer waits the nodes accept about 13,000.

### Method

A 32-core machine that runs nothing else (AMD EPYC, virtual, 125 GB, one disk of 326 MB/s for all nodes). All server processes share 12 cores, and the swarm has the other 20.
Settings are the defaults but for read scope `commit`. Syncs are on. The [workload](../internal/verify/swarm/README.md#shipped-workloads) is `closed`: 5,000 agents on 200,000 shards, which wait for each answer.
At load 1, the customer's peak, they think for half a second, and at load 2 for half of that. About a fifth of their attempts meet a real conflict.

This version was measured at `4c634856`. `d6ae0848` is the last release, `42a5c23` the one before, and `a33ee10` the first version. The systems in a table ran alternately, three times each.
In the first table each build ran its own swarm, and in the others all ran the newest build's.
Every history but the floor's was checked, and none had a violation. [bench/](../bench/README.md) explains the commands.

```sh
compare="go run ./bench/compare --quick --rounds 3 --warmup 4s"
$compare --duration 7s --loads 1,1.5,2,3.2 --systems release=PATH,readgate
$compare --duration 7s --loads 0.5
$compare --duration 180s --loads 1 --kill-leader --systems release=PATH,readgate
$compare --duration 7s --loads 0.2,2 --systems postgres,valkey,etcd,readgate,floor
$compare --duration 7s --loads 1,2,3.2 --systems first=PATH,readgate

short="go run ./bench/compare --quick --rounds 3 --warmup 3s --duration 6s"
$short --loads 2 --reuse --workloads closed,closed-mcp,closed-new-connections,closed-rewrites,closed-tls
$short --loads 1 --nodes 12
$short --loads 1 --server-cores 4
```

Ranges are over the three runs, and misses of 25 / 50 ms are in bold. [The journal](measurements.md) has each run, and [other shapes of load](measurements.md#shapes-of-load-before-the-nodes-ticked-together) on an earlier build.
The host's other tenants can move a figure by 20% or more. "Stolen CPU" is what they took from all 32 cores while a run was timed (`steal` in `top`).

### Results

| load | build | accepts/s | attempts/s | server CPU per accept, µs | read p50, ms | read p99, ms | commit p50, ms | commit p99, ms |
|---|---|---|---|---|---|---|---|---|
| 1 | `4c634856` | 6,756 to 7,187 | 8,479 to 8,811 | 859 to 945 | 6.6 to 7.6 | 17.0 to **34.1** | 14.3 to 15.7 | 30.2 to **194.6** |
| | `d6ae0848` | 6,874 to 7,122 | 8,794 to 8,927 | 748 to 832 | 6.3 to 6.7 | 13.4 to 21.2 | 8.2 to 9.0 | 20.8 to 32.7 |
| 1.5 | `4c634856` | 9,184 to 9,838 | 11,990 to 12,230 | 817 to 914 | 7.6 to 8.2 | 14.8 to 18.1 | 16.4 to 17.7 | 27.9 to 35.4 |
| | `d6ae0848` | 9,352 to 10,066 | 12,145 to 12,371 | 708 to 757 | 7.9 to 8.0 | 15.4 to 22.0 | 10.0 to 10.4 | 19.6 to 31.5 |
| 2 | `4c634856` | 11,128 to 11,618 | 14,227 to 14,468 | 817 to 870 | 9.4 to 10.0 | 19.6 to 23.9 | 20.4 to 21.2 | 38.4 to **60.5** |
| | `d6ae0848` | 11,770 to 12,329 | 14,611 to 15,112 | 647 to 726 | 8.9 to 10.2 | 18.1 to **25.3** | 10.8 to 11.7 | 22.0 to 36.1 |
| 3.2 | `4c634856` | 12,831 to 13,116 | 16,000 to 16,436 | 837 to 849 | 14.3 to 15.1 | **32.7 to 35.4** | 32.7 to 34.1 | **66.8 to 78.3** |
| | `d6ae0848` | 13,910 to 14,501 | 16,780 to 18,032 | 707 to 741 | 13.4 to 15.4 | **30.2 to 38.4** | 14.0 to 16.1 | 32.1 to 49.6 |

- By the medians, an accept takes 6% more CPU than in the release at load 1, and 18 to 24% more above it. The rate is from 3% higher at load 1 to 10% lower at load 3.2.
- The median commit takes 1.6 to 2.2 times as long. Most commits first [ask the other nodes](roll-call.md) for dropped answers, which the release does not. That was not timed alone.
- One run at load 1 had a p99 of 195 ms for commits. The cause is not known.

**The rest of this page is from builds before `d6ae0848`.** Expect this version's commits to cost more than these tables show.

### Other sizes

| load | build | accepts/s | attempts/s | server CPU per accept, µs | read p50, ms | read p99, ms | commit p50, ms | commit p99, ms | stolen CPU, s |
|---|---|---|---|---|---|---|---|---|---|
| 0.5 | `d6713b25` | 4,024 to 4,054 | 4,840 to 4,874 | 1,027 to 1,126 | 3.0 to 3.8 | 6.3 to 8.2 | 4.1 to 4.9 | 23.4 to 32.1 | 0.1 to 3.9 |
| 1, on twelve nodes | `d6713b25` | 7,172 to 7,272 | 8,754 to 8,898 | 1,130 to 1,193 | 6.8 to 7.7 | 12.2 to 16.7 | 10.4 to 11.2 | 18.1 to 22.5 | 0.1 to 0.3 |
| 1, on 4 cores, two runs | `d6713b25` | 5,429 to 6,200 | 6,603 to 7,740 | 615 to 719 | 16.1 to 26.9 | **40.7 to 73.7** | 19.2 to 30.9 | **58.1 to 99.2** | 0.0 to 0.1 |

An accept takes more CPU at a low load, since a node ticks faster while cores are idle.

### With the leader killed

Three minutes at load 1. The leader is killed after 45 s, and started again after 90 s.

| build | accepts/s | attempts/s | server CPU per accept, µs | read p99, ms | commit p99, ms | longest gap in accepts, ms | stolen CPU, s |
|---|---|---|---|---|---|---|---|
| `8ea087dd` | 6,028 to 7,092 | 7,576 to 8,992 | 778 to 969 | 13.2 to **47.7** | 17.7 to **57.0** | 70 to 90 | 6.1 to 1,504 |
| `42a5c23` | 6,543 to 6,931 | 8,235 to 8,707 | 739 to 903 | 18.4 to **34.7** | 20.4 to 35.4 | 60 to 70 | 1.5 to 439 |

The worst figures of `8ea087dd` but the gap are from one run, in which the host took a quarter of the machine. Three single seconds of that run had a p99 over 100 ms for reads, at most 163 ms.
No request was given up or took over 0.31 s. The killed node was ready 9 to 12 s after its start, and that of `42a5c23` 11 to 13 s.

### Slow paths

Each [workload](../internal/verify/swarm/README.md#shipped-workloads) changes one thing about `closed`, at load 2. The build is `d6713b25`.

| workload | accepts/s | attempts/s | server CPU per accept, µs | read p50, ms | read p99, ms | commit p50, ms | commit p99, ms | stolen CPU, s |
|---|---|---|---|---|---|---|---|---|
| `closed` | 11,385 to 11,804 | 14,484 to 14,692 | 746 to 776 | 9.8 to 10.4 | 20.4 to 23.9 | 11.5 to 11.7 | 42.4 to 46.8 | 0.2 to 1.4 |
| `closed-rewrites` | 11,046 to 11,390 | 13,442 to 14,238 | 851 to 917 | 10.6 to 12.7 | 24.3 to **29.1** | 17.7 to 20.8 | 37.6 to 42.4 | 0.1 to 2.4 |
| `closed-mcp` | 8,388 to 10,048 | 9,960 to 12,262 | 967 to 1,079 | 15.7 to 25.3 | **52.7 to 88.1** | 16.7 to 26.3 | **52.7 to 91.7** | 1.3 to 28.3 |
| `closed-tls` | 8,835 to 9,905 | 11,198 to 12,520 | 1,094 to 1,232 | 15.7 to 21.2 | **44.1 to 55.9** | 15.4 to 20.8 | **58.1 to 79.8** | 0.1 to 5.5 |
| `closed-new-connections` | 4,121 to 5,312 | 6,698 to 7,525 | 1,646 to 2,139 | 44.1 to 52.7 | **75.2 to 93.5** | 76.7 to 89.9 | **119 to 153** | 0.3 to 11.9 |

- With TLS, the [proof of delivery](../docs/guarantees.md#when-a-fetch-is-delivered) costs a new connection, and so a handshake, after each rejection.
- With a new connection for each request, a run had 5,551 to 10,813 [needless rejections](../internal/verify/check/README.md). No other run in this table had one. That build had [a cause of them](bugs/standing-queue-backdates-requests.md) which this one does not: three runs without it had none.

### Targets

The first two results are this version's.

| target | result | |
|---|---|---|
| 24,000 accepts/s within 25 / 50 ms, and twice the release's | about 11,200, and less than the release's | **missed** |
| 400 µs of CPU for each accept | about 850 at loads 2 and 3.2 | **missed** |
| 6 times the best alternative's accepts/s, within 25 / 50 ms | 2.6 times its best at any wait | **missed** |
| the peak of 8,000 attempts/s for three minutes, with the leader killed | 8,992, 8,952, and 7,576 on a busy host | met in two runs of three |
| that peak on 4 cores | 7,740 and 6,603 | **missed** |
| a median read of 3 ms at half that peak | 3.0, 3.0 and 3.8 ms | met in two runs of three |
| 700 µs for each accept on twelve nodes | about 1,170 | **missed** |
| extra CPU of 80 µs for MCP, 120 for rewrites, 80 for TLS and 280 for new connections | about 290, 140, 360 and 920 | **missed** |

### Against the alternatives

[The same API over other stores](../bench/peers/README.md), each with three members and three gateways on the same 12 cores. The floor serves the same bytes from memory and tracks nothing, so it accepts every attempt. Readgate is `caf1bc56`.

| load | system | accepts/s | server CPU per accept, µs | read p99, ms | commit p99, ms | stolen CPU, s |
|---|---|---|---|---|---|---|
| 0.2 | Readgate | 1,599 to 1,602 | 1,671 to 1,882 | 6.2 to 8.7 | 26.3 to 34.1 | 0.0 to 0.1 |
| | PostgreSQL 18 | 1,585 to 1,587 | 4,836 to 4,906 | **25.3 to 29.7** | 34.7 to 37.6 | 0.1 to 0.3 |
| | Valkey 9 | 1,522 to 1,546 | 2,951 to 3,062 | **160 to 237** | **352 to 534** | 0.1 |
| | etcd 3.7 | 1,087 to 1,293 | 6,126 to 6,971 | **405 to 503** | **1,134 to 1,556** | 0.0 to 0.1 |
| 2 | Readgate | 11,574 to 11,733 | 724 to 781 | 20.0 to **25.3** | 23.9 to 27.9 | 0.2 to 0.7 |
| | PostgreSQL 18 | 1,883 to 4,485 | 2,111 to 2,579 | **211 to 2,179** | **826 to 2,992** | 0.1 |
| | Valkey 9 | 1,064 to 3,288 | 1,370 to 1,816 | **514 to 5,751** | **1,252 to 3,647** | 0.0 to 0.1 |
| | etcd 3.7 | 1,598 to 1,914 | 4,161 to 4,955 | **567 to 638** | **1,355 to 1,382** | 0.0 to 0.1 |
| | the floor | 19,622 to 19,740 | 355 to 373 | 2.4 to 4.9 | 3.7 to 8.9 | 0.1 to 0.4 |

At load 2 Readgate accepts 2.6 times as many commits as PostgreSQL's best run, each for 56% of the CPU of Valkey's best. None of the three kept the limits even at load 0.2.
All members share one disk, which costs most to the stores that write most.

### Against the first version

| load | build | accepts/s | server CPU per accept, µs | read p99, ms | commit p99, ms | stolen CPU, s |
|---|---|---|---|---|---|---|
| 1 | `e0e26785` | 6,998 to 7,516 | 699 to 860 | 9.2 to 13.4 | 23.9 to 43.2 | 0.0 to 1.6 |
| | `a33ee10` | 6,840 to 7,158 | 1,216 to 1,415 | 14.0 to **27.9** | 29.7 to **61.7** | 0.0 to 8.3 |
| 2 | `e0e26785` | 11,545 to 12,012 | 673 to 748 | 18.1 to 20.8 | 21.2 to 23.9 | 0.1 to 0.6 |
| | `a33ee10` | 8,466 to 10,388 | 1,040 to 1,237 | **39.9 to 62.9** | **68.1 to 116** | 0.0 to 11.1 |
| 3.2 | `e0e26785` | 14,120 to 14,620 | 681 to 713 | **29.7 to 37.6** | 33.4 to **58.1** | 0.1 to 0.9 |
| | `a33ee10` | 10,135 to 10,825 | 1,010 to 1,055 | **54.8 to 73.7** | **103 to 121** | 0.1 to 2.6 |

By the medians an accept takes 30 to 37% less CPU than in the first version, and the rate at load 3.2 is a third higher.

### Release 9 against earlier builds

These ran beside [the manual's comparison](../docs/performance.md#against-the-alternatives), by its method.

| system | by | accepts/s | CPU per accept, µs | read p99, ms | commit p99, ms |
|---|---|---|---|---|---|
| **release 9** | HTTP | 15,195–15,979 | 710–739 | 37–42 | 52–59 |
| release 8 | HTTP | 11,523–13,099 | 773–926 | 45–66 | 85–160 |
| first version | HTTP | 7,606–8,979 | 1,207–1,451 | 94–105 | 180–257 |
| **release 9** | HTTPS | 13,211–14,567 | 800–879 | 41–49 | 67–90 |
| release 8 | HTTPS | 9,189–9,670 | 1,170–1,194 | 67–80 | 163–169 |
| first version | HTTPS | 7,955–8,340 | 1,309–1,391 | 90–105 | 199–307 |
| **release 9** | MCP | 11,427–12,105 | 934–984 | 57–62 | 103–126 |
| release 8 | MCP | 8,425–9,711 | 1,146–1,296 | 81–116 | 148–219 |
| **release 9** | MCP, TLS | 8,745–8,972 | 1,280–1,307 | 128–590 | 199–211 |
| release 8 | MCP, TLS | 6,663–6,780 | 1,670–1,693 | 128–136 | 237–284 |

By S3, with 256 sessions:

| system | GETs/s | with TLS | PUTs/s | with TLS |
|---|---|---|---|---|
| **release 9** | 55,278–62,397 | 55,488–57,812 | 22,506–24,344 | 20,270–22,408 |
| release 8 | 47,347–47,982 | 43,165–49,405 | 19,934–21,603 | 19,167–21,416 |

## Sizing

These figures are from separate virtual machines. [Performance](../docs/performance.md) has those from one machine. The journal has every run, on [few servers](few-servers.md) and on [many](many-servers.md).

**In short:** with [groups](../docs/installing.md#large-clusters), 120 four-core servers make 79,000 to 86,000 attempts a second, which is ten times the customer's peak of 8,000.
For a million sessions they held 59,000, and gave way at about 80,000. Eight servers make the peak's rate, but miss the target waits, and fall behind if one is lost.

### The machines

- Servers have 4 cores of an AMD EPYC and 16 GiB. **The machines vary, and each figure is from one short run.** Their hosts are shared, and took up to two cores from some of them.
- The network is a tunnel that runs on the machines' own cores, and costs about as much CPU as Readgate does. An idle round trip takes 2 to 3 ms, and a busy one about 10.
  With all sending at once, links carried 33 to 286 MB/s. The machines with the best were made members and holders.
- Nodes use mutual TLS, and agents a token over plain HTTP. There are 3 replicas and one zone, and the read scope is `commit`.
- Agents run on other machines, as [parts of one swarm](../internal/verify/swarm/README.md#many-machines), and are spread evenly over the gateways. Their histories were checked, and had no wrong accept. One run had [one groundless rejection](bugs/late-ack-takes-back.md). Two runs overlapped, so each had reads that its own history could not explain.

### By number of servers

The [`closed` workload](../internal/verify/swarm/README.md): agents that wait for each answer, and think for half a second. Each row is 10 to 60 s, after five minutes' warming on 8 and 11 servers, and about one or less on the others.
CPU is that of the server processes, without the tunnel.

| servers | groups | agents, shards | attempts/s | accepts/s | CPU per attempt | read p50 / p99, ms | commit p50 / p99, ms | the leader's MB/s in / out | build |
|---|---|---|---|---|---|---|---|---|---|
| 8 | 0 | 5,000, 200,000 | 7,171 | 5,762 | 1,038 µs | 20 / 54 | 25 / 65 | 16 / 16 | `d6c2ca4` |
| | 1 | | 5,116 | 4,207 | 1,297 µs | 51 / 198 | 54 / 191 | 9 / 2 | |
| 11 | 0 | | 6,979 | 5,597 | 1,335 µs | 20 / 97 | 24 / 116 | 14 / 16 | |
| 30 | 0 | 20,000, 1 million | 26,852 | 22,963 | 992 µs | 25 / 99 | 29 / 112 | 50 / 70 | `dee8a9ab` |
| | 1 | | 25,929 | 21,380 | 996 µs | 29 / 74 | 33 / 90 | 13 / 7 | |
| 60 | 0 | 42,000, 2 million | 46,899 | 39,713 | 1,067 µs | 44 / 92 | 50 / 114 | 88 / 125 | `dadfb117` |
| | 2 | before that | 49,875 | 40,904 | 997 µs | 36 / 92 | 41 / 107 | 25 / 14 | |
| | 2 | after it | 52,298 | 42,387 | 1,012 µs | 31 / 88 | 36 / 101 | 27 / 15 | |
| 120 | 0 | 70,000, 4 million, just after an overload | 32,166 | 27,540 | 1,743 µs | 114 / 1,090 | 233 / 1,156 | 69 / 97 | `16d38a39` |
| | 4 | | 68,811 | 58,278 | 1,402 µs | 56 / 153 | 62 / 176 | 36 / 20 | |
| | 4 | 80,000, with another leader | 78,605 | 65,977 | 1,455 µs | 54 / 173 | 57 / 166 | 43 / 23 | `dadfb117` |
| | 4 | 70,000, on better machines | 85,603 | 70,538 | 1,172 µs | 33 / 83 | 36 / 86 | 46 / 24 | `4a2c17ca` |

What ends the rate:

- **The gateways' links.** Each sends 115 KB to agents for an attempt, and on 120 servers 45 KB more to other nodes, for their cache misses. Readgate then uses about one of the four cores.
- **Without groups, the leader's link.** It takes in about 2 KB for each attempt, and sends nearly 3. With groups that is 540 and 280 bytes.
- **The slowest machines** set the p99, through their own agents.

### The peak on few servers

The [`peak` workload](../internal/verify/swarm/README.md) offers 8,000 attempts a second by a timetable. An agent whose requests take over 70 ms falls ever further behind, and that counts as waiting. The build is `d6c2ca4`.

| servers | attempts/s | read p50 / p99, ms | commit p50 / p99, ms |
|---|---|---|---|
| 8 | 8,003 | 25 / 160 | 31 / 360 |
| 8 with one lost, in two runs | 7,932 and 7,889 | 32 and 503 / over 12,000 | 47 and 763 / over 12,000 |
| 11, some short of cores | 7,864 | 30 / 4,812 | 42 / 5,107 |
| those with one lost | 8,013 | 31 / 10,012 | 42 / 10,417 |

### A million sessions

These are on 120 servers with four groups. Each agent keeps a connection and a session: `--workload closed --agents 1000000 --shards 4000000`, with `rest` at 18 or 13 s and `ramp` at 38 or 56 s.
Up to three of the slowest gateways got no agents.

| offered | attempts/s | accepts/s | read p50 / p99, ms | commit p50 / p99, ms | build |
|---|---|---|---|---|---|
| 59,000 | 59,406 | 52,950 | 29 / 92 | 32 / 94 | `16d38a39` |
| 59,000, with two gateways overloaded | 58,544 | 51,984 | 31 / 894 | 35 / 503 | `dadfb117` |
| on the way up to 82,000 | 74,199 | 62,121 | 50 / 332 | 54 / 262 | |
| 82,000 | 67,900 | 44,203 | 332 / 3,369 | 257 / 1,007 | |
| 48,000, from agents that think for 20 s and never rest | 48,336 | 14,245 | 72 / 252 | 72 / 247 | |

In the last two rows so many commits were rejected that the most read shards became [hot](../docs/conflicts.md#hot-shards). Each read of those is a call to the leader, and such calls filled its machine.

### Under faults

Each row is the ten seconds from a loss of power, on 120 servers, for all agents. The targets are 100 ms for reads, 250 ms for commits and a gap of 0.7 s.
The lost machine's connections were reset. One that falls silent takes longer to notice, and that was not tried at this size.

| agents | lost | attempts/s, before and after | read p99, ms | commit p99, ms | longest gap in accepts, ms | build |
|---|---|---|---|---|---|---|
| 41,000 | a gateway | 45,377, 47,454 | 92 | 101 | 10 | `16d38a39` |
| | then a relay | 47,454, 46,003 | **101** | 112 | 20 | |
| a million | the leader | 59,406, 52,515 | **678** | **794** | 260 | |
| | the leader, with two gateways overloaded | 58,544, 58,058 | **1,355** | **614** | 190 | `dadfb117` |

A new leader knows less of each session, so every agent's next task makes calls to replicas. Median waits stayed at least twice as long for the 20 to 30 s that were watched.

When all 120 processes were killed and started again, they were ready within about 10 s, and made 61,000 attempts a second from the third second of load.

### How many you need

| for | allow |
|---|---|
| the peak, with no room for a fault | 8 servers like these |
| the peak, also with one server lost | 12. Eleven kept the rate. Only [an earlier run](scale.md#the-final-runs) of twelve, with agents that wait for their answers, also met the waits |
| up to ten times the peak | three members, and a gateway for each 550 attempts/s, or 750 with no room to spare. From 40 nodes on, set `--groups auto`, which is not the default, and add three holders for each 30 |
| 1,000 attempts/s | 115 MB/s out to agents, and up to 60 MB/s between nodes. Bandwidth may run out before cores do |
| a gigabyte of shards | 3 GB of disk over the cluster, and room for old versions and rebuilds: 2.5 times that in all. A busy node with more room [uses some](bodies.md#compaction-waits) to write less |
| a node | 8 GiB of memory, whose default `--memory` keeps about 3 GB of shards. More saves reads from the disk, and calls to other nodes |
| a member | 1.6 GB of `--memory` for each million shards that are written regularly. Reads of shards beyond that take an extra step |

- Prefer a few large servers to many small ones. Three that each hold everything make no lookups at all, but each must send 300 MB/s.
- Give `--prefer-member` to the three machines with the best links. Holders are taken from the highest node numbers, so give those to the next best.
- Put a load balancer in front that checks `/routez`, which [keeps agents off](../docs/installing.md#large-clusters) the leader, the members or the holders. Have it spread a lost node's agents over all the others, and give agents a short timeout.

### Idle agents

These are from `bench/idle`, with three nodes on seven cores.

| 13,000 launchers in `?wait=300`, on one node | |
|---|---|
| CPU | 0.04 to 0.08 cores |
| memory, with the connection | 5 KB each |
| told of a write to a shard that a few have read | within 0.12 s |
| told of a write to a shard that all have read | within 1.4 s |

Launchers that take the default of 3 s ask a hundred times as often. As many of those take 0.7 cores, and some get 429 when they all ask at once.

| sessions that have each read four shards, while 2,000 a second come back and commit | 30,000 | 1,000,000 |
|---|---|---|
| p99 of their reads and commits | 6.3 and 6.6 ms | 5.7 and 5.7 ms |
| cores of all three nodes | 2.0 | 2.0 |
| a node's live heap, and its resident memory, with `--memory 8GiB` | 320 and 870 MiB | 450 and 1,670 MiB |

### Many shards

A shard of over 1 KiB takes up to 58 bytes of each replica's memory, and so does each such old version. That comes out of `--memory`. The default holds 14 million before it takes from the cache of bodies.
Ten million shards of 1,030 bytes were loaded, served, restarted and rebuilt on three nodes with at most 5,237 MiB resident, of 5,632. At most 512 files of bodies are open, however many there are.
A read of a shard that has long been idle costs about 130 µs more.

A rebuild fetches 380 to 730 MB/s of large bodies or tombstones on an idle cluster, and 170 to 520 under load. Small shards come at 80,000 to 160,000 a second.
A peer whose cores are nearly full gives it a quarter of one. Leave cores to spare all the same: on full ones, agents' p99 during a rebuild was past 100 ms for reads and 250 for commits.
These figures are from `bench/rebuild`, with three nodes on 7 cores and one disk. The [journal](rebuilds.md) has the runs.

### Over days

Each key and each pruned name leaves a tombstone. So does a session that ends empty, by a reset or in scope `commit`, if it has used a key.
At the peak, with a session for each task, that is 1.4 billion a day, and 7.5 GB on each of three nodes. More nodes share it. The metric `days_until_disk_full` says how long that can go on. Then [commits are refused](../docs/operating.md#faults).
Retiring an [epoch](../docs/access.md#epochs) frees all of its tombstones. Nothing else can: with bounded storage, some used name would have to pass for new.

A commit looks up either its session's name or its key, and both after a restore, or in epoch 0 after an upgrade from format 6. That reads no file at first, then one page, and two once a node has 6 billion tombstones, with the default memory.
In `bench/age` a month of them, kept out of the page cache, cost 3% more CPU for each accept over six pairs of runs, and 22% in the worst. The p99 of commits stayed at about 20 ms. [The journal](tombstones.md#with-each-commit-in-a-batch-of-its-own) has each run.
A pruned name that is reset takes about 50 bytes of the database until it is pruned again.

Each stored session and each held outcome takes 2 bytes of memory, up to a thirtieth of `--memory` in all. With 5.5 GiB that is about 90 million, and an hour's outcomes at the peak are 29 million.
With several times as many, each new name or key costs reads from the disk. So raise `--memory` along with `--key-retention`.
Sessions that end empty, by a reset or in scope `commit`, are so small that the default budget holds 330 million. With a name for each task in that way, set `--session-budget` to 4 GiB or less.

The database takes more disk than its records count for, since it drops [whole pages and files](../docs/design/replicas.md#pages). Allow twice the sessions and outcomes, and 3 GB more at the peak.
A node writes about 3.6 KB for each attempt at the peak, by `bench/writes`.

### A model of 350 servers

**This is arithmetic, not a measurement.** It takes each role's cost for an attempt from the runs on 120 servers, and 130 MB/s as a link's limit.
`--groups auto` would give 3 members, 33 holders, 96 nodes that only keep partitions, and 218 gateways.

| limit | measured for each attempt | attempts/s at which it is full |
|---|---|---|
| the leader's ordering goroutine | 4.2 µs for ordering alone, with 70,000 sessions; 9.4 µs in all, with a million in overload | 105,000 to 240,000 |
| 218 gateways | 760 to 815 attempts/s each. Without partitions, their links would allow 1,100 | 165,000 to 240,000 |
| the relays, of which about 7 would have gateways | 4.5 KB out | 200,000 |
| a follower's link | 585 bytes in | 220,000 |
| 96 nodes with partitions | 45 KB out | 275,000 |

So expect **about 165,000 attempts a second**, and perhaps only 105,000 with a million sessions. Hot shards would end it sooner.
In `bench/claims`, three such members with stand-in relays ordered 179,000 to 231,000 at most, and kept up with 160,000 in four steps of eight.
Beyond that, give separate teams separate clusters: only shards that one session reads together need one order.

## Overload

    go run ./bench/overload --server-cores 8 --duration 8s    # and 12s for the floods

Each row starts three nodes, which have 8 cores together, or 4 in a flood, and runs a load from 24 other cores beside a dozen steady agents, the bystanders. Their history is checked, and so is a flood's.
This is one run of every row, of an earlier build, on [a machine that ran nothing else](../docs/performance.md#on-one-machine). Misses are in bold.
No row had an election, a violation, a 503, or an answer that took over 4 s. On a busy machine with half the cores, more rows miss:
[the journal](admission.md#every-row-on-a-busy-machine) has that run, and the causes of the misses.

### Ruinous requests

Each node had `--memory 1GiB`, and each load lasted 8 s. The targets are a p99 of 100 ms for the bystanders' reads
and 250 ms for their commits, 1,126 MiB resident, every answer within 4 s with no 503, and a p99 of 100 ms for refusals.

| row | load | bystanders' p99, ms | MiB | refusals' p99, ms | notes |
|---|---|---|---|---|---|
| `quiet` | none | 4 / 5 | 136 | | |
| `deletes` | a commit deletes 1,000 shards of 4 MiB | 9 / 9 | 866 | | rejected 27 times, and accepted once they have been read |
| `unread-answers` | 1,000 GETs of such shards, never read | 5 / 6 | 454 | | |
| `mcp-batch` | 150 such reads in one batch | 7 / 7 | 821 | | [One fills the answer](../docs/mcp.md#batches), so the rest are sent again until all have come. Each is checked |
| `deep-folders` | 1,000 shards, each 240 folders deep | 8 / 9 | 251 | | 413 within 33 ms |
| `slow-uploads` | one session's 800 uploads, at a byte a second | 5 / 6 | 214 | | |
| `trickling-sessions` | 10,000 sessions' small uploads, at a byte a second | 12 / 20 | 309 | | |
| `large-writes` | 200 loops of 4 MiB writes | 24 / 75 | 494 | 71 | 1,066 accepted |
| `many-edits` | 1,000 edits in each of four repetitive 4 MiB shards | 14 / 18 | 806 | | accepted within 0.8 s |
| `blind-retries` | 20 sessions, each with 9,000 stale reads | 34 / 34 | 438 | | 6 MiB/s of disk |
| `long-memories` | 1,000 sessions, each with 7,000 reads, commit at once | 28 / 34 | 706 | 56 | 7,157 accepted |
| `most-folders` | commits of 9,000 folders | 9 / 59 | 232 | | |
| `large-reads` | 1,000 loops of 4 MiB reads | 59 / 57 | 871 | **150** | |
| `large-mcp-reads` | 300 such loops through MCP | 59 / 65 | 887 | | |
| `large-commits` | one session's 30 loops of 16 MiB commits | 16 / 20 | 386 | | |
| `wide-commits` | the same, of 1,000 shards | 15 / 18 | 346 | | |
| `one-session-reads` | one session on 5,000 connections | 14 / 17 | 249 | 65 | |
| `one-session-listings` | 1,000 loops of 10,000-name listings | 8 / 9 | 179 | 57 | |
| `one-session-memories` | 1,000 loops of `GET /v1/session`, with 9,000 reads | 18 / 22 | 319 | 56 | |
| `one-session-rejections` | 1,000 loops of commits with 9,000 stale reads | 19 / 22 | 598 | 58 | **bystanders got 429, 16 times** |

### Floods

18,000 agents that never think use 20,000 shards of 15 KB for 12 s, with `--memory 4GiB`. Capacity is the better rate of 200 and of 1,000 such agents,
and the target is 80% of it. The bystanders are of the same holder, so they wait like the rest. Two seconds after each flood their p99s were under 40 ms again.

| row | of capacity | refusals' p99, ms | MiB |
|---|---|---|---|
| `rewrites-after-a-pause` | 101% of 6,681 accepts/s | 86 | 1,017 |
| `rewrites-at-once` | **67%** of 10,150 | **147** | 1,042 |
| `small-edits` | 90% of 20,762 | none was refused | 1,492 |
| `reads` | 112% of 78,568 reads/s | 66 | 1,481 |
| `mix` | 80% of 5,747 accepts/s | 62 | 1,321 |

Capacity is measured for only 2 s, and varies by half: the first two rows measure the same thing. Against the higher figure, `rewrites-after-a-pause` makes **67%** too.
In that row 58 of the flood's requests also failed to reach a node. `mix` has no margin, and made **64%** on the busy machine.
It loses to conflicts, since many more attempts are under way than at capacity.

### The other targets

| target | shown by | result |
|---|---|---|
| More planners of one shard land at least half of what four do | `TestMorePlannersLandAtLeastHalfOfWhatFourDo` in `internal/gateway/turns`, with 16 and 48 | holds |
| No planner starves | `TestEveryPlannerLandsWithinARoundOfGuards`, there too | holds |
| The leader's cost does not grow with a read set | `BenchmarkLargeReadSet` in `internal/core/sequencer` | 2.2 µs for 70, 700 or 7,000 reads. It still receives 4 bytes for each |
| Admission costs under 2% | `BenchmarkUsualRead` and `BenchmarkUsualCommit` in `internal/gateway/admission` | 86 and 113 ns. Seven reads and a commit come to 0.7 µs, of over 500 for an accept. The peak was not timed without admission |

## What faults cost

    go test ./internal/verify/faulttest -run Measure -measure 0.1 -v -timeout 30m

Ranges of three runs of an earlier build, at a tenth of the `peak` workload. All nodes and agents shared six cores of an AMD EPYC with other work, so compare each row with the first.
Agents used only the nodes that survived, and saw no error. In the rolling restart they used all nodes: some found a node not listening and took the next, and no request was lost.
No follower's fault caused an election.

| fault | longest gap in accepts, ms: 3 nodes | 6 nodes | longest wait, ms | ready after its return, s |
|---|---|---|---|---|
| none | 20–60 | 20–80 | 25–578 | |
| leader killed | 30–60 | 60–70 | 46–301 | 0.8–2.6 |
| leader paused | 300–310 | 310–330 | 326–524 | up to 0.4 |
| follower killed | 30–60 | 20–30 | 23–206 | 0.6–1.5 |
| follower paused | 20–40 | 20–50 | 29–339 | 0.1–0.4 |
| either killed, back on an older copy | 30–50 | 20–80 | 20–447 | 0.7–2.7 |
| either killed, back on an empty disk (300 MB of shards) | 20–80 | 20–140 | 32–949 | 1.4–7.2 |
| all killed | | | | 0.5–2.6 |
| rolling restart | 30–60 | 30–60 | 57–894 | |

On six nodes at a tenth of the peak, accepts stopped for at most 90 ms during an upgrade, a rollback or `finalize`, in [three runs](../bench/README.md#a-months-operations) on ten cores.

## Pruning

    go run ./bench/soak --names task
    go run ./bench/soak --names fixed

Each is [30 minutes at the full peak](../bench/README.md#the-soak) on three nodes, with the default memory and small budgets for sessions, old versions and keys.
They ran side by side at `4a6d553`, on a virtual 32-core AMD EPYC with one disk. Each had 9 cores for the nodes and 4 for the agents, and tests kept the other 6 busy. So the runs show what grows, and not the waits of a cluster with room.

| | a new session for each task | 5,000 fixed names |
|---|---|---|
| attempts/s | 8,000 | 8,001 |
| requests checked, with no violation | 123.6 million | 124.9 million |
| elections, errors, requests given up | none | none |
| needless rejections | 217 | 176 |
| a node's most resident memory, for a budget of 5,632 MiB | 5,070 | 4,924 |
| its mean in the middle third, and in the last | 5,047, 4,422 | 4,320, 4,237 |
| sessions in the last third, and their budget, MiB | 269 of 256 | 15 of 16 |
| growth of the database: [tombstones](../docs/guarantees.md#what-is-forgotten), lists of keys, and what awaits compaction | 38 bytes an attempt | 19 |
| CPU per accept | 1,146 µs | 1,019 µs |
| p99 of reads and of commits, from when each was due | **104 s** | **34 s** |

In both, a read from the start still rejected a stale commit and admitted a fresh one at the end, and every pruned session got 410 before and after reading again.
Neither kept pace throughout. The load fell behind from the 4th and the 6th minute, by up to 114 s and 41 s, and had caught up by the 22nd. The cause was not traced: the nodes averaged 8.1 and 7.3 of their 9 cores, and both clusters slowed at the same times.
That backlog also raised the memory of the middle third, so these runs say little about slow growth. In [earlier ones](soak.md#both-soaks-with-a-cache-that-expires) memory rose by 4.3 and 4.5%, of the 5% allowed.
Unlike those runs, the soak also judges each minute's waits, and wipes a node half way. No run has passed that, and each has shared its machine with other work.
[The best](soak.md#an-hour-on-cores-of-its-own) lasted an hour at a tenth of the peak, with its data in memory. It kept every promised wait, and failed because the log's files reached 62 MiB, from 54.
[Sizing](#over-days) says what longer runs would meet.

## A lost zone

Its agents must retry in another zone, with the same keys. For the others, accepts stop for about 0.35 s if it had the leader.
After 20 s its replicas are rebuilt in the other zones, if those have nodes that lack them. Only a few partitions are copied at a time, to spare their agents. They go back when the zone returns.

These are three runs of [`bench/zones`](../bench/README.md#zones) at the peak, on one machine with 32 cores: six nodes, in zones 3.4 ms apart, with the leader's zone lost for 11 s.

| | read p99 | commit p99 | longest time with no accept |
|---|---|---|---|
| three zones | 22 to 33 ms | 27 to 49 ms | 10 ms |
| the second of the loss | 382 to 397 ms | 413 ms | 320 ms |
| the next ten | 27 to 35 ms | 32 to 59 ms | 10 ms |
| the zone returns, and gets the lead back | 38 to 46 ms | 64 to 110 ms | 30 ms |

In three more runs a follower's zone was lost for 35 s, so that its rebuild began. Over those 35 s the p99 was 41 to 45 ms for reads and 83 to 119 ms for commits.
In the rebuild's first two seconds the reads' p99 was 119 to 283 ms. The zone returned after 15 s of rebuilding, so a longer loss has not been timed.

With all three up, 6 KB crossed between zones for each attempt.

## The team

| workload | agents | tasks a minute | model calls a task | attempts per accept |
|---|---|---|---|---|
| `team` | 100 | 2.1 to 2.5 | 222 to 269 | 19.7 to 20.8 |
| `team-parts` | 100 | 142 to 143 | 5.7 to 5.8 | 1.06 to 1.07 |
| `team-parts` | 300 | 388 | 6.0 | 1.20 |
| `team-slips`, over MCP | 100 | 147 | 5.7 | 1.06 |
| `team-slips`, over HTTP with [`Prefer: outline`](../docs/conflicts.md#parts) | 100 | 146 | 5.7 | 1.06 |
| `team-slips`, over HTTP without it | 100 | 33, and 16 in a run of 25 minutes | 21 | 5.0 |

No run had an unsound accept, or a violation in its history. [The journal](team.md) has each operation's gain by itself.

Runs took 11 minutes in real time, on three nodes whose cores other work overloaded, with default settings but for `--parts` after the first row. The first two rows are three runs each of this version, at `338a78ff` and `84504ec3`.
The others are single runs of an earlier build, and the run of 25 minutes was at `--load 10`. In the third to fifth rows the leader was killed six times, and no try got a 503.

### Receipts and sub-agents

Each figure is the range of two runs of an earlier build, for 120 s at `--load 10`, over MCP, with seven or eight clusters at once on the same machine. No history had a violation.
"Whole specs" is `team` with `queue`, `append` and `add`, on a cluster without `--parts`.

Agents that [echo a rejection's receipt](../docs/api.md#changes-in-a-rejection) are `--set group.planners.echo=true`.

| agents | tasks a minute | with echoes | model calls a task | with echoes |
|---|---|---|---|---|
| 100, `team` with `--turns=false` | 2.8 to 3.0 | 3.4 to 3.5 | 224 to 249 | 150 to 153 |
| 100, whole specs | 107 to 109 | 120 | 6.0 to 6.1 | 5.0 |
| 300, whole specs | 186 to 188 | 215 to 219 | 8.8 | 6.4 to 6.5 |
| 300, `team-parts` | 373 to 380 | 391 to 397 | 6.2 | 5.7 to 5.8 |

Here 100 agents echo, and [delegate](../internal/verify/swarm/README.md#the-teams-keys) each plan to a sub-agent. Other work shared the cores in these runs, so compare tasks only within the table.

| agents | [hand-off](../docs/conflicts.md#hand-offs) | tasks that rest on a changed passage | tasks a minute | model calls a task |
|---|---|---|---|---|
| whole specs | none | 3.1% to 3.2% | 68 to 72 | 8.5 |
| | a fork | 0 | 54 to 57 | 9.6 to 9.7 |
| | a fork with `only` | 0 | 63 to 67 | 8.7 |
| `team-parts` | none | 2.4% to 2.5% | 82 to 96 | 7.5 |
| | a fork | 0 | 79 to 91 | 7.6 |
| | a fork with `only` | 0 | 80 to 94 | 7.5 |

## Hot shards

Three nodes of an earlier build and the swarm shared three cores of an AMD EPYC, in scope `session` and with syncs on. Every history was checked, and had no violation.

```sh
readgate up &
readgate swarm --workload hot --duration 70s --warmup 5s --check
```

| [workload](../internal/verify/swarm/README.md#shipped-workloads) | accepts/s | attempts per accept | longest task, s |
|---|---|---|---|
| `hot`: 300 writers who think for 0.1 s | 11.7 to 12.2 | 5.7 | 52 to 53, about two rounds |
| `hot`, with `--turns=false` | 16.0 | 172 | six writers never won |
| `hot-patient`, with `--timeout 60s` | 9.6 | 2.0 | 66, counting the wait after the run's end |
| `hot-mixed`: slow thinkers, and some who walk away | 9.0 | 6.9 | 67 for the slow, 63 for the quick |
| `hot-several`: two of five shards | 16.7 | 4.3 | 20 |
| `hot-mild`: about three writers a shard | 736 | 3.4 | 2.7 |
| `hot-moving`: three shards, others every 30 s | 50.9 | 6.7 | 12 |
| `hot-planners`: 16 who write one plan, and read an input that changes every 0.1 s | 1.6 | 38 | 23 |
| `hot-blind`: the 280 writers beside 20 blind retriers, who each get one attempt a second | 12.3 | 5.3 | 46 |

These are single runs of writers who think for about 5 s, on shared cores. [The journal](patience.md) has more, and the planning team.

| attempts per accept | `--turns=false` | default | `--patience 30s` | `--patience 2h` |
|---|---|---|---|---|
| `hot-board`: 300 writers | | 79 | 21 | about 2 |
| the same, where a tenth hang up after 5 s | | | 23 | |
| `hot-logs`: ten writers a shard | 3.7 | 2.9 | 1.9 | |

In the first table, the first row is from three runs, and the others from one. A slow cluster lengthens every turn, and the attempts rise with it.
[The journal](hot-shards.md) has more workloads, and a hot shard beside the peak load.

## One shard's rate

A node orders a busy shard's waiting appends, adds, takes of lines and edits of parts together, as a **convoy**. A commit can join one for up to 16 shards that its session has not read whole, with up to 256 KiB and 16 edits for each.
Other commits go one at a time for each shard, at a few hundred a second.
The nodes' convoys take turns, so the wait grows with their number. On slow disks it can [outlast a request](../docs/known-issues.md#outages).

| 300 writers, and three nodes on 4 cores | a second |
|---|---|
| appends | 6,500 to 7,800 |
| adds, in 3 MB of JSON | about 1,000 |
| takes of lines, from 300 KB | 2,300 to 2,600 |
| takes of lines, from 3 MB | 550 to 700 |
| reads of pointers, in 3 MB | 11,600 |

`go run ./bench/oneshard` measures this, and [the journal](convoys.md#convoys-of-several-shards) has the runs.

## Parts

| one question, of a shard of | 4 KiB | 64 KiB | 4 MiB |
|---|---|---|---|
| `lines` | 1 µs | 3 µs | 0.2 ms |
| `pointer` | 16 µs | 0.2 ms | 16 ms |
| `section`, in a text of lists that the node has not parsed | 110 µs | 1.4 ms | 87 ms |
| the same, after an edit in one place | 40 µs | 0.1 ms | 9 ms |
| the same, unchanged | 5 µs | 50 µs | 5 ms |

That is one core of an AMD EPYC, by `go test ./internal/gateway/part -bench .`. A commit finds all its pointers into a shard in one walk.
A node keeps what it has parsed of the versions that were last asked about, so further questions about those cost next to nothing.

Commits on the parts of a busy shard are [ordered together](../docs/design/gateway.md#convoys).

## Searches

Each node searches the shards that it holds, on at most half of its cores. There is no index, so writes cost what they did.

| search, in ms by HTTP / by MCP | three nodes | six nodes |
|---|---|---|
| a rare text in 10,000 shards of 15 KB | 161 / 134 | 90 / 73 |
| the same with `ignore_case`; a regex takes as long | 317 / 300 | 179 / 178 |
| a text that fills the page at once | 17 / 17 | 15 / 17 |
| a glob, of 10,000 names | 9 / 10 | 12 / 16 |
| a text in 20 shards | 5 / 4 | 12 / 8 |

A commit is checked against only those shards in the folder that have been written since its node last checked the search. If the leader can tell that there are none, it takes its usual one round.
Otherwise it takes two, and in a busy folder three or four. For the last of those, other writers of the folder wait.
So a busy folder takes one searcher's commit in every few rounds, and a searcher's commits are not [ordered together](../docs/design/gateway.md#convoys) with others on a busy shard.

| beside agents that make 3,000 commits a second in that folder | their p99 of commits, in three turns | the searchers take |
|---|---|---|
| nothing | 19, 21 and 23 ms | |
| two large searches a second | 21, 20 and 23 ms | 0.35 s each |
| five searchers' commits a second | 23, 27 and 21 ms | 50 ms each |
| 50 searchers' commits at once | 115, 110 and 130 ms | 0.63 s in all |

Those are medians of `go run ./bench/search -searchers 50`, with all nodes on seven cores of a busy AMD EPYC and their data in memory. The second table is of three nodes.

## Patches

These are medians of 21 commits in ms, from Python's `requests` to an idle cluster of three nodes that share ten cores of an AMD EPYC and one disk. The JSON is indented.

| write | 15 KB | 3.8 MB |
|---|---|---|
| PUT | 7 | 64 |
| PUT under `--valid` | 7 | 66 |
| PUT in gzip; in zstd | 7; 7 | 42; 39 |
| PATCH of one member | 6 | 65 |
| insert | 5 | 8 |
| move | 7 | 35 |

Checking YAML adds 2 ms for 15 KB, and 37 ms for 257 KB. `go test -bench . ./internal/gateway/patch ./internal/gateway/syntax` times the work alone.

## S3

These are the ranges of three runs of `go run ./bench/s3`, alternating with the plain API, with a token and no TLS. Three nodes share six cores of an AMD EPYC, with their data in memory.
Small objects have 256 sessions, and the others six. The client, which signs too, has four cores.

| request | a second, by S3 | plain | servers' CPU for each, by S3 | plain |
|---|---|---|---|---|
| get 100 bytes | 22,900–23,700 | 27,600–32,500 | 150–161 µs | 113–135 µs |
| get 15 KB | 22,300–24,600 | 29,400–31,700 | 167–180 µs | 117–121 µs |
| get 4 MiB | 490–520 | 400–540 | 7.5–8.0 ms | 7.2–7.8 ms |
| put 100 bytes | 17,300–19,100 | 18,600–21,200 | 237–255 µs | 215–246 µs |
| put 15 KB | 13,900–14,700 | 14,700–16,300 | 326–339 µs | 291–328 µs |
| put 4 MiB | 270–300 | 460–510 | 13.8–15.2 ms | 8.7–9.3 ms |
| list 10 | 1,500–1,700 | 3,200–3,700 | 2.0–2.4 ms | 0.9–1.0 ms |
| list 1,000 | 110–120 | 2,500–2,900 | 41–45 ms | 1.1–1.4 ms |

Each put changes 40 bytes. A large one pays for its SHA-256, and a listing for the read of each object.

## Operators' commands

Wall time of the whole command in three runs, on `readgate up` with 3 nodes of an earlier build, whose `export` did not sync. The nodes and the command shared one disk and six cores of an
AMD EPYC. There were 20,000 shards of text, of 2 to 50 KB and 300 MB in all, and the files to import were in the page cache.

| command | seconds |
|---|---|
| `import` | 1.7 to 2.0 |
| `import` again, with nothing changed | 0.7 to 0.8 |
| `export` | 0.8 to 1.5 |
| `backup`, to a file of 107 MB | 1.0 to 1.1 |
| `restore --verify` | 0.9 to 1.1 |
| `restore` | 1.7 to 2.2 |
| `ls` | 0.04 to 0.06 |
| `get`, `put`, `history`, `diff` | under 0.03 |

In one run of `bench/history` with the default limits, a session's 61 changes were found in 0.3 s, and 60 undone in 0.4 s, after ten minutes and 2.6 million commits.
Its three nodes shared 7 cores of a busy AMD EPYC, with their data in memory. They were offered the peak, and carried 61% of it.

## Continuous backups

Three runs of [`go run ./bench/restore --compare 10s --duration 24s`](../bench/README.md#continuous-backup): the peak on 200,000 shards (3 GB), with three nodes on 12 cores of an AMD EPYC and a folder on their disk.
The slowest figures are from a run whose host was busy. [Commands](#operators-commands) has the times of a smaller backup.

| | seconds |
|---|---|
| from a commit's answer until it is in the place: median | 0.7 to 0.9 |
| the same: most | 1.2 to 1.8 |
| catching up on 13 s of the peak | 2.5 to 3.8 |
| a base | 12 to 17 |
| loading a restore, from a base and under a minute of segments, without the reading that comes first | 13 to 16 |

## Monitoring

Observing a read or an accept takes no lock and allocates nothing, unless the accept shows a sign of a shared name, or had a stale read in observe mode.
`go test ./internal/server/monitor -run '^$' -bench Observe -cpu 1` gives about 60 ns a request on an AMD EPYC.
Each second a node also asks replicas about at most 256 troubled sessions and 128 sampled readers, and compares at most 4 MiB of shards for its advice.
