# Admission

## The problem
At 3862369 a node had two counters, of requests and of body bytes, and started every request under them at once. With 18,000 agents rewriting
15 KB shards on 4 cores it made 48 accepts a second, where 1,000 agents or fewer got 6,716. No request was refused: all slowed down together, every blob
outlasted the 240 ms after which it was sent again, and all timed out. Single requests did harm too, since a count says nothing of cost: a
commit of 30 KB could load 4 GiB, and one of 500 KB could put 240,000 events in the log. [The manual](../docs/operating.md#overload) has the figures, before and after.

## The design
Each request has a pass, charged from pools of memory and work. A pool is a counter of demand for the node and one for the session's slot. While both are within
their limits nobody can be waiting, so a charge is two atomic additions. Admitting a read and letting it go takes 97 ns and no allocation (`BenchmarkUsualRead`).
At 8.5 requests and over 500 µs an accept that is under 0.2%. This is arithmetic: the peak was not timed with and without admission.

Options that were not built:

- *A window that adapts to latency*, as in TCP. A slow disk or a distant replica looks like overload to it, and it would then throttle a healthy cluster.
  A fixed window costs nothing when it is too large for a moment, and the queue behind it is judged by measured speed.
- *Refusing by the age of the queue's head.* That is known too late: at three times capacity the queue already holds three times the limit. And every failover would trip it.
- *One pool of work.* A read would wait for a 4 MiB write to finish. Two pools left listings behind such writes, so there are three.

## Who goes first
These were tried against a model of a node on a fake clock, which is now the package's test.

| order | what went wrong |
|---|---|
| two lines for each holder, attempts under way weighted 16 to 1 | Agents that only read are always under way. On a merely busy node they starved newcomers: 3,913 refusals where there should be none. |
| the same, with the weight dropped after a second | A holder with two lines got more than one with one line: 7,881 to 5,884. |
| one line, by arrival, with a head start of a second | Convoys. A wave of first reads came due together, and the steps that followed waited 1.15 s on average. |
| strict priority, but by arrival while no commit is waiting | It failed one way or the other, depending on what a new line assumed. |
| strict priority, one turn in 17 for newcomers, and first place for one that is overdue | Chosen. |

A first read that has to wait is also charged for the commit that will follow. I expected that to end the convoys on real nodes, where 2,048 reads fit
in the window and only 260 rewrites. Commits' median wait in a flood was 876 ms before and 257 to 1,156 ms after, so the runs do not show it.

## Making work linear
- **Bases.** A replica now describes a large version without reading its blob, if asked. A delete loads nothing, and an append is refused or charged before it loads. It costs a large cache miss a second question.
- **Edits.** A suffix array of the original, and a search around the seams between edited pieces. 1,000 edits in a repetitive 4 MiB shard take 0.46 s, where they took about 7.
  The seams are still quadratic in the number of edits, so their cost is worked out beforehand and limited. Aho-Corasick would be linear, but not once earlier edits make and destroy later ones' matches.
- **Folders.** Touching only the top few levels would be linear, but makes deeper listings stale without cause. So there is a limit instead, and a session pays for those events with time.
- **Rejections.** The list of stale reads is stored by columns, each entry as its difference from the last, and compressed: under 10 bytes a read in place of 51.
  With the payment in time, 20 blind sessions write 7 MiB/s to each disk in place of 157, at the same rate of retries.
- **Staging.** A slow holder is asked whether it has the blob. The question follows the blob on the same lane, so "no" means that the blob was lost.
- **Long lists of reads** were at first charged once they had been copied. A thousand parallel commits of one session then each made a copy, and were refused. The count is now remembered for the session.

## Where the floods lost
The limits were fixed before the first run, and at first all five floods missed them, with 26% to 73% of capacity. After the first run I left a flood's first two seconds out of its rate, and made the loads longer.

- A flood of reads spent five seconds at half of capacity or less, while 18,000 connections opened and the heap grew. From then on it ran at about capacity, with no refusals.
- The first touch of the heap took 17% of a node in one profile of rewrites. With `--memory 1536MiB` the share of capacity was 62%, and with 4 GiB it was 33% to 66% in five runs.
- Refusals feed themselves. The queue holds the rate times the longest wait, the other agents are refused, and each refusal by this swarm is a new connection to another node.
  That took 27% of a node in `small-edits`, which lowers the rate, and so the number that the queue holds.

## Keeping a flood in batches
These are single runs of 10 or 12 s, on a machine that others were using. Capacity itself varied by a quarter between runs, so small differences mean nothing.

| change | `small-edits`, of capacity | refusals' p99 |
|---|---|---|
| none | 26% | 240 ms |
| the swarm keeps its connection after a 429 (f526766) | 30% | 227 ms |
| and requests queue, and are refused, with no goroutine (d024c11) | 79% | 76 ms |
| and the commit that ends an attempt passes the queue (the same commit) | 95% | 56 ms |

I expected the connections to be most of the loss, and they were little of it. Each waiting request kept a goroutine and a batch's buffers, and went through the cluster alone.
Commits waited 719 ms at the median in an earlier run, and 23% of attempts conflicted. Now they take about 50 ms, and 4% conflict.

A refusal is still held back, for up to 40 ms, but in a list. Answering at once and reading the connection later would be simpler, and is wrong:
a commit would lie unread while its session fetched newer versions elsewhere, and be judged by those.

`mix` still loses to conflicts, in 35% to 49% of its attempts. The first reads of 18,000 agents arrive as one burst, become overdue together, and then go ahead of the attempts under way.
So thousands of attempts of seven reads are open at once. These were tried, and none was kept but the first:

| tried | `mix`, accepts/s | conflicts | |
|---|---|---|---|
| nothing | 2,807 | 48% | |
| every read that queues is charged for a commit | 2,648 and 2,862 | 43% | Refusals' p99 fell from 130 ms to under 80. |
| the same, with three times the charge | 2,653 | 42% | Cores were idle. |
| overdue after 2.8 s, and not 2 | 3,186 | 35% | The model of a saturated node refused 1,403 requests after a stall, and `rewrites-at-once` had refusals at 3.3 s. |
| overdue turns do not count towards the queue's speed | 2,258 | 44% | Another load shared the disk. |
| newcomers are expected to get one turn in 17 | 1,719 | 49% | The same. |

A limit on the attempts under way, and not only on their requests, is the next thing to try. It must not count agents that are thinking.

## Refusing early
A histogram of the refusals' times showed why some came after seconds.

- **One session's burst** of costly requests was queued whole, and what did not fit was refused at its deadline. Until such a queue's speed is known, it now holds 15 shares.
  The same guess for a node's queue would refuse bursts that a fast machine serves in time, so there a burst of large writes still has late refusals.
- **Slow queues seemed fast.** A gap of over 100 ms counted as a stall, though a 4 MiB write takes longer than that. The allowance now grows with the cost.
- **Commits that waited for one debt** all went on together, and **those with long lists of reads** found no memory only after their turn. Both are now refused before they wait.
  In `one-session-rejections`, refusals later than 200 ms fell from 5,135 of 29,252 to 93 of 95,622.
- **A session's first commit** was charged as if it had no reads. In `long-memories` a thousand began at once, and bystanders' p99s were 1,355 and 1,897 ms. A node now counts the reads that it serves.

## On half the cores
The figures above this section are from nodes with 8 cores together, but for the floods. From here on they had 4, and the load had 4 more. All are single runs on a machine whose
other 24 cores and disk were busy. The capacity for rewrites ranged from 6,022 to 11,379 a second within an hour, so only large differences mean anything.

### Memory
`long-memories` had 1,423 MiB resident, and now has 721. Heap profiles showed three holders, all in the replicas.

| holder | in a profile | now |
|---|---|---|
| sessions that a question or an event had loaded, until the next checkpoint | up to 300 MB | One budget for the node. A session that does not fit is reduced to its summary after use |
| each replica's list of writes, grown by writing large sessions whole | up to 252 MB | It is let go at a checkpoint if it is over the replica's share |
| each replica's buffer for encoding | 38 MB, and ten times that with long names | It is let go over 32 KiB |

Loading again has a price: the row made 4,971 accepts before, and 1,903 and 2,844 after. Starting checkpoints sooner was not built, since it would take a dozen flushes a second.
The simulation's sessions are too small to be unloaded, so property tests cover that path.

### The 503s
A session that had been written whole gave no view from before its last event, so a commit that had waited beside parallel ones could not be judged. But a rejection ends no read.
A session in parts now stores the position of the last event that did. `one-session-rejections` had 33 such answers in one run before, and none in four after.

### Large writes

| change | bystanders' p99, ms | refusals' p99, ms | accepts in 6 s |
|---|---|---|---|
| none | 430 / 691 | 1,556 | 107 |
| uploads on their way count towards the queue | 430 / 719 | 414 | 86 |
| and refused bodies are discarded with `MSG_TRUNC` | 247 / 447 | 294 | 258 |
| and a blank line makes a closed client reset, and a burst is 25 and not 13 | 69 / 206, 116 / 187, 80 / 176 | 109, 207, 112 | 447, 307, 358 |

I had blamed the disk. But 63% of a node went on reading refused bodies, and still 51% without the copy: on loopback each read also runs the sender's kernel.
The remaining limit is CPU. The load's own process took over three of its four cores to write 2,000 bodies a second, and its delays are in the refusals' times.

### Large reads

| change | bystanders' p99, ms | refusals' p99, ms |
|---|---|---|
| none | 219 / 206 | 984 |
| a transfer yields between steps, and a burst for memory is bounded | 195 / 131 | 263 |
| and a load is charged its size, not a quarter | 83 / 85, 78 / 103 | 144, 175 |

The first two changes were not timed apart. Sending is 65% of a node. The late refusals all fall in the first 3.5 seconds, while the cache grows to 850 MiB, so the limit is probably the first touch of those pages.
Serving a local 4 MiB blob without caching it is the next thing to try. `large-mcp-reads` missed only in the last run, and was not examined.

### One session's floods

| row | change | bystanders' p99, ms | refusals' p99, ms |
|---|---|---|---|
| `one-session-listings` | none | 34 / 32 | 142 |
| | the table of descriptors is grown at the start, in the nodes and in the load | 10 / 11, 21 / 26 | 100, 84 |
| `one-session-rejections` | none | 211 / 198 | 139 |
| | local lookups on one goroutine, a list grown in larger steps, and one heavy request of a session at a time | 88 / 110, 105 / 128 | 96, 137 |

The listings' late refusals were all first requests, whose time went on connecting. So that gain is mostly a correction of the benchmark's client; the load is the same.
A rejection of 9,000 reads took about 60 ms of CPU, and is charged for 12. With 17,000 refusals a second beside that, the nodes had no idle core.
The three changes were not timed apart. `one-session-reads` and `one-session-memories` missed only in the last run, by 9 and 18 ms, and were not examined.

### Floods
Nothing here was kept.

| tried | `mix`, of capacity | its conflicts | `rewrites-at-once` | its refusals' p99, ms |
|---|---|---|---|---|
| nothing | 70%, 64% | 40% | 73%, 69%, 60% | 183, 3,440, 315 |
| a newcomer's expected wait includes its later steps' (3180876) | 74%, 60% | 34% | 106%, 72%, 71% | 146, 3,410, 3,335 |
| that, and a queued read is charged for two commits | 77% | 25% | 77%, 87% | 101, 156 |
| those two, and newcomers are overdue 0.6 s later while attempts pile up | 73% | 35% | 72% | 147 |
| those two, and a rejected attempt stays under way | 54% | 48% | 46% | 155 |
| the first, and a burst of newcomers is bounded (54b0a72) | 67% | 36% | 56% | 242 |

The three rows without a commit changed a few lines each, and were not committed. With the first change, `reads` had 352,000 refusals and not 141,000: a few bystanders' commits set it off.

`mix` makes as many attempts a second as at capacity, so its limit is conflicts. Nothing bounds the attempts under way, and the first burst opens thousands.
`rewrites-at-once` is limited by CPU. It is refused 30,000 times a second whatever the nodes' speed, and writing those answers alone is 15% of a node. So the slower the machine, the lower the share.
A longer hold would lower that rate, but not within 100 ms. Its refusals wait for a core behind up to 16 MiB of admitted work, and when the rate falls, some of the queue is refused at its deadline.

An interrupted run's client went on sending reads during the last run's two rows of rewrites. The benchmark now stops it. The run before, with 3180876, gave 84% and 134 ms for `rewrites-after-a-pause`.

### Stalled clients
A share for requests that wait for their clients, with a refusal when it is full, would shut out each client that sends its body a moment after its headers. So the longest silent one is cut off instead.
A usual request pays one comparison for that.

In three alternate runs of `BenchmarkRoundTrip`, a GET took 41 to 48 µs before the changes to connections and 39 to 46 after, and a PUT 39 to 45 and 41 to 44, with the same allocations.

### The batch that was too fast
`mcp-batch` made one read of its 150. The first filled the answer, the others got `too_large`, and the row looked only at the status. It now sends those again, and checks each shard's content.

## Healthy loads
These are from a build before the last section's changes, and were not run again. The swarm's `peak`, of 5,000 agents and 8,000 attempts a second, ran on 50,000 shards and three nodes with 10 cores together. No agent got a 429 or a 503 in any of these.

| while | p99 of reads / commits, ms | longest gap in accepts |
|---|---|---|
| the cluster had just been started again, with cold caches | 339 / 545 | 190 ms |
| 10,030 files of 200 MB in all were imported, in 3 s | 602 / 826 | 170 ms |
| the leader was killed; the history had no violation | 46 / 81 | 180 ms |

## Every row on a busy machine

The manual gave these figures until [the run on a quiet machine](measurements.md#db82cce-overload-on-the-quiet-machine).

    go run ./bench/overload --duration 6s    # and 12s for the floods

Each row starts three nodes, which have 4 cores together, and runs a load from 4 other cores beside a dozen steady agents, the bystanders. Their history is checked, and so is a flood's.
This is one run of every row, on an AMD EPYC virtual machine whose disk and other cores were in use. Misses are in bold.
No row had an election, a violation, a 503, or an answer that took over 3.4 s.

### Ruinous requests

Each node had `--memory 1GiB`, and each load lasted 6 s. The targets are a p99 of 100 ms for the bystanders' reads
and 250 ms for their commits, 1,126 MiB resident, every answer within 4 s with no 503, and a p99 of 100 ms for refusals.

| row | load | bystanders' p99, ms | MiB | refusals' p99, ms | notes |
|---|---|---|---|---|---|
| `quiet` | none | 5 / 6 | 122 | | |
| `deletes` | a commit deletes 1,000 shards of 4 MiB | 10 / 13 | 866 | | rejected 26 times, and accepted once they have been read |
| `unread-answers` | 1,000 GETs of such shards, never read | 6 / 7 | 423 | | |
| `mcp-batch` | 150 such reads in one batch | 6 / 10 | 863 | | [One fills the answer](../docs/mcp.md#batches), so the rest are sent again until all have come. Each is checked |
| `deep-folders` | 1,000 shards, each 240 folders deep | 9 / 10 | 246 | | 413 within 37 ms |
| `slow-uploads` | one session's 800 uploads, at a byte a second | 5 / 7 | 197 | | |
| `trickling-sessions` | 10,000 sessions' small uploads, at a byte a second | 9 / 22 | 381 | | |
| `large-writes` | 200 loops of 4 MiB writes | 80 / 176 | 514 | **112** | 60 accepts/s |
| `many-edits` | 1,000 edits in each of four repetitive 4 MiB shards | 38 / 43 | 810 | | accepted within 0.7 s |
| `blind-retries` | 20 sessions, each with 9,000 stale reads | 75 / 90 | 437 | | 6 MiB/s of disk |
| `long-memories` | 1,000 sessions, each with 7,000 reads, commit at once | 62 / 78 | 721 | 76 | 474 accepts/s |
| `most-folders` | commits of 9,000 folders | 13 / 67 | 197 | | |
| `large-reads` | 1,000 loops of 4 MiB reads | 78 / 103 | 853 | **175** | |
| `large-mcp-reads` | 300 such loops through MCP | **126** / 107 | 865 | | |
| `large-commits` | one session's 30 loops of 16 MiB commits | 16 / 31 | 401 | | |
| `wide-commits` | the same, of 1,000 shards | 29 / 44 | 333 | 43 | |
| `one-session-reads` | one session on 5,000 connections | 20 / 75 | 211 | **109** | |
| `one-session-listings` | 1,000 loops of 10,000-name listings | 21 / 26 | 155 | 84 | |
| `one-session-memories` | 1,000 loops of `GET /v1/session`, with 9,000 reads | 68 / 72 | 306 | **118** | |
| `one-session-rejections` | 1,000 loops of commits with 9,000 stale reads | **105** / 128 | 549 | **137** | |

### Floods

18,000 agents that never think use 20,000 shards of 15 KB for 12 s, with `--memory 4GiB`. Capacity is the better rate of 200 and of 1,000 such agents,
and the target is 80% of it. The bystanders are of the same holder, so they wait like the rest. Two seconds after each flood their p99s were under 40 ms again.

| row | of capacity | refusals' p99, ms | MiB |
|---|---|---|---|
| `rewrites-after-a-pause` | 91% of 6,850 accepts/s | **142** | 1,637 |
| `rewrites-at-once` | **60%** of 7,028 | **315** | 1,665 |
| `small-edits` | 95% of 16,756 | 67 | 1,553 |
| `reads` | **79%** of 71,918 reads/s | 76 | 1,171 |
| `mix` | **64%** of 6,108 accepts/s | 66 | 1,285 |

A stray client was also sending reads during the first two rows. Capacity is measured for only 2 s, and varied by half between runs on this machine.
`mix` loses to conflicts, since many more attempts are under way than at capacity. `rewrites-at-once` spends a quarter of the nodes' CPU on refusing.
