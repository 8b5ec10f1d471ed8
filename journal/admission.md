# Admission

## The problem
At 3862369 a node had two counters, of requests and of body bytes, and started every request under them at once. With 18,000 agents rewriting
15 KB shards on 4 cores it made 48 accepts a second, where 1,000 agents or fewer got 6,716. No request was refused: all slowed down together, every blob
outlasted the 240 ms after which it was sent again, and all timed out. Single requests did harm too, since a count says nothing of cost: a
commit of 30 KB could load 4 GiB, and one of 500 KB could put 240,000 events in the log. [The manual](../docs/overload.md) has the figures, before and after.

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
