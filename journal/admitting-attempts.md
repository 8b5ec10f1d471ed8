# Admitting attempts

## The problem
[Admission](admission.md) bounded a node's requests in progress. Nothing bounded the attempts under way. With as many agents as ten seconds of capacity, every read of an attempt queued or got 429,
attempts took many seconds, and over half went stale. Their agents kept the queues full, so the cluster stayed there after the load had fallen. On three nodes that shared one core, release 8 made
48% of its capacity at five times the load, and 27% half a minute after that had fallen to 60%. A 15 s outage did the same.

Four things in the earlier rule let that happen. A newcomer that had waited 2 s went ahead of attempts under way. A rejected agent started again at the back. A node knew only the attempts whose reads it had served.
And the smallest limit on work, 8 MiB, is half a second of work for a third of a core.

## The design
- **Places.** A table says, by the session's hash, when its attempt began. A commit ends the place, and a rejection gives it back with its age. Places are never counted. I first meant to count them,
  but then an agent that thinks holds one, and no timeout suits both 20 ms and 30 s of thought. What is bounded is still the work in progress, and a place only says who goes first.
- **The oldest attempt first.** Thinkers come back in waves, which no limit at the start can foresee. An order by age finishes some attempts quickly, where an order by arrival slows all of them.
- **A gate** holds newcomers until their deadlines. A refusal costs about 28 µs, and an agent is back a second later, so a quick refusal is the dear one. Real nodes refuse about 3,000 a second where they refused 6,000.
- **Nodes tell each other of places,** but only those that have asked, because newcomers wait there. News that comes late moves a waiting request forward. Each node at first sent up to 1,000 messages of news a second, which on [120 servers](a-million-sessions.md) made 90,000 in all, just when packets were short. The gap now grows with the square of the nodes: it is the same up to 12, and 1.4 s at 120.
- **A window** fits the work in progress to the node's speed.

A commit's waiting used to be reviewed after 0.7 s, by its position in the queue. That went, with the overdue rule, the second estimate of speed in each line, the check before a commit's body was read, and each waiter's timer.
The package still grew, by about 700 lines. I had hoped to shrink it.

## The model
`fleet_test.go` runs the real admission on a fake clock, for three nodes that share a core and 15,000 agents. A minute costs it a few seconds. It has rounds, refusals that take time, and conflicts.
Its capacity is the rate with no conflict and no refusal. These are its figures at five times that load:

| fleet | release 8 | now | release 8, long after the load fell to 60% |
|---|---|---|---|
| seven reads and a commit | 51% | 87% | 53%, with all agents busy |
| the same, with one name for all of an agent's tasks | 51% | 87% | 53%, the same |
| a random node for each request | 52% | 87% | 53%, the same |
| both, on six nodes | 51% | 86% | 52%, the same |
| 4,000 agents | 77% | 95% | recovered |
| a link of 100 ms | 66% | 83% | recovered |
| 30 s of thought | 73% | 83% | recovered |
| agents that only read | 94% | 105% | recovered |

Every fleet now recovers, also from an outage. Over 100% means that tasks which were half done at the start were finished.

## The window's law
All rows have places and the gate. They are the share of capacity at five times the load. The first three rows let attempts that had begun have 16 MiB, whatever the window.

| law | usual | random nodes | link of 100 ms | why it lost |
|---|---|---|---|---|
| climb towards the best rate² ÷ work in progress | 67% | 72% | 91% | Nodes share a bottleneck. One that shrinks its window only loses its share, and its requests get no quicker. |
| 1 MiB, fixed | 85% | 87% | 36% | It is a setting. |
| 40 ms of the measured rate | 81% | 87% | 32% | If the link is slower than that, the window falls to its floor. |
| 25 ms of the rate, only while the cores are saturated | 88% | 88% | 64% | The idle time is known half a second late, so it overshoots again and again. |
| the same, and idle cores raise the aim, which then falls by 2% for each sample | 88% | | 84% | |
| the same, by 1% | 88% | | 91% | Chosen, and then made smaller: see below. |

Only the last of these is in the history. I also thought of learning the link's time by shrinking the window now and then, as BBR does. That makes agents wait below capacity, and nodes would have to probe at the same moment.

The tests then found three more faults.

- **Full cores do not mean overload.** Small rounds fill a core at 60% of its capacity, so on the slow link 1,137 requests waited. While the gate is open, requests must now also take three times as long as they lately did at best.
- **Attempts piled up at one node.** Six nodes with roaming agents stayed at 70% after an outage, with commits taking 4.6 s. The node with the smallest window held back attempts that the others kept letting in.
  A window now grows while such attempts pile up. I had first blamed the cold start, and a small first window did not cure it. It stayed, since it bounds how many attempts begin at once.
- **Agents that only read** are always under way. With 16 reads to every place, 5,000 of them got 3,697 refusals where they had had none. A place is now as long as attempts that commit, so with no commits it is one read.

On real nodes that law still swung: a window that grew whenever its attempts queued let commits take 1.7 s. It now holds 12 ms of work, attempts that have begun may hold four times that, and it grows only once eight times that is waiting.
In the model that took new tasks' p99 after a flood from 340 to 70 ms, at the same rate. While the gate is open, the aim follows half of the best recent time, for the sake of slow links.
At first it jumped there. A real cluster that had just restarted then learned an aim of seconds, as far as I can tell, and a quarter of its attempts were still rejected 50 s later. The model has no slow start, and did not show that. The aim now rises by steps.

Random nodes could also be served with no message, if all nodes put sessions in one order by a hash, as WeChat's DAGOR does. I did not build it: the same few sessions win until the hash changes, and each change cuts off the attempts under way.

## The backlog
Ten seconds of capacity cannot be worked off in ten seconds by the 40% that is spare. It takes 25 s at best, so no order can give everybody the usual waits by then. The order only decides who waits.

| order of newcomers | p99 of reads in the flood, with retries | new tasks' reads, 10 to 15 s after it |
|---|---|---|
| by arrival, so that a retry is a new draw | 16.6 s, and 38 s for those that were left | 3.3 s |
| two turns in three for those that have not been refused | 19 s | 3.3 s: their own queue never empties |
| the longest wait first, across refusals, but the latest first once fewer arrive than start | 11 to 14 s | 0.1 to 0.4 s, and under 0.1 s with the final window |

## Real nodes
Three nodes shared one core, and a client had another. Capacity is the rate of 200 agents on 40,000 shards in a new cluster, for 4 s. The flood is 13,000 to 18,000 agents on 25 shards for each commit a second.
The machine's other cores were busy, and one build's capacity ranged from 1,280 to 2,170 accepts a second, so single runs say little.

| agents | release 8 | the chosen window | other windows, of 10 to 40 ms |
|---|---|---|---|
| on one node each | 48% | 95%, 107% | 53% to 107% |
| the same, in scope `commit` under one name each | | 70% | |
| 5,000 or 6,000, on a random node for each request | | 92% | 49% to 74% |
| that only read | | 100% | 80% |

The 107% and the 92% are from a build whose aim rose faster. So the target of 80% is met in some runs and missed in others, and a quiet machine has yet to say which is usual.
Attempts are rejected 4 to 7% of the time, where it was half, and commits have a p99 of 100 to 200 ms.

After 15 s at twice the capacity, 18,000 busy agents were worked off within 50 s, and after a 15 s outage 13,800 within 40 s. Then the waits were the usual ones.
That is slower than the 25 s that are possible, and in three other runs most of the backlog was still there after 40 or 50 s: the nodes made only 1,000 to 1,300 accepts a second, and 1,050 were offered.
New tasks' reads had a p99 of 0.1 to 2 s meanwhile, and up to 9 s when the nodes had nothing to spare. **So the usual waits are not back 10 s after the load falls,** unless the backlog is small.
With 5,000 agents they were.

What is left to try is a `Retry-After` that grows with the backlog. By arithmetic, 3 s would save a third of the refusals, or 4% of the core, and the backlog's rate of decline would gain far more than that.

In a profile of a flood, refusals took 7% of the core, and a timer for each waiter 3%, which is why there is now one for each pool. The rest is spread thin: conflicts, collections of a larger heap, and sockets that are no longer in the cache.

## An independent test
Three real nodes shared one core, on a busy machine. Agents that call MCP tools **miss the target**. At five times the load three runs made 60%, 53% and 42% of their capacity, where release 8 made 4%.
The first had worked off its backlog 30 s after the load fell to 60%. The other two had not begun to after 40 s: they made 700 to 1,000 accepts a second beside 2,400 to 3,000 refusals, and 880 were offered.
Every answer came within 4 s, and every refusal was a tool error. A fourth run made 68%, and its profile showed no single cause; 12% went to clearing new pages. The `Retry-After` that grows with the backlog is still untried.

At about half of the capacity, over plain HTTP, nobody got 429 or 503 after a cold start, or when the leader was killed or paused. In the first 3 s after the cold start reads had a p99 of 190 ms, against 55 ms with release 8, in one run each.

## What a flood cost, and why the backlog lasts
Profiles of a flood, beside those of the same cluster at its capacity, gave these shares of the core:

| cost | share | what was done |
|---|---|---|
| receiving, queueing and refusing each waiting agent every 4.5 s | about 10% | `Retry-After` now spaces returns as far apart as attempts start, up to 10 s. Refusals fell from 2,600 to between 500 and 1,200 a second. |
| an MCP call that waited kept a goroutine and a batch, and then had a round of its own | 5% or more, and 150 MB a node | It waits in the queue as a GET does. |
| after an outage, each request that waited for a leader kept its batch's inbox of 256 KiB | 13%, and 0.5 to 1 GB a node | The inbox is given back. |
| attempts that are rejected, timers of idle connections, marks and new pages | 2 to 4% each | nothing |

Spacing returns took the model's usual fleet from 87% to 93% of its capacity. We first thought of a back-off by each agent's own wait, which leaves the node idle at the backlog's end, and of
the difference to the oldest waiter's, which is nothing after an outage. To refuse at once would be cheaper still, but clients that ignore the header would then cost four times as much.

These are all the runs on real nodes, three on one core, with as many agents as ten seconds of capacity. The host's other cores were full, and one build's capacity ranged from 1,080 to 1,470 attempts a second by HTTP.

| at five times the load | before | after | the backlog was gone, before | after |
|---|---|---|---|---|
| HTTP | 74%, 76%, 64% | 94%, 68%, 82% | by 30 s, 40 s, just after 40 s | by 30 s, not by 40 s, by 40 s |
| MCP | 85%, 67%, 74%, 52% | 95%, 84%, 67% | by 20 s, not by 30 s, by 40 s, not by 40 s | by 20 s, by 40 s, not by 40 s |
| clients that come back after a second whatever they are told | | HTTP 100%; MCP 73%, 89% | | by 30 s; just after 40 s, by 30 s |

So the mean is about 81% for both, where it was 70%, and **single runs still miss 80%.** The last row shows that the host's noise is as large as the gain.

A backlog of B seconds of capacity takes B ÷ (e − 0.6) seconds, if the cluster makes a share e of its capacity and is offered 60%. With B = 10 that is 25 s at e = 1, 33 s at 0.9 and 50 s at 0.8.
A 15 s outage leaves B = 9, and the restart adds to it. Ten seconds would need B under 4. **So that target cannot be met for the agents in the backlog.** New tasks go first, and in the second ten seconds their reads had a p99 of 0.1 to 1.3 s.

## Counts that all cores wrote
A usual request changed three of the node's counts five times. Each core now changes a stripe, and a count is exact only from half of its limit on. A session's shares of all pools lie on one line.
On eight cores a read's admission took 396 to 489 ns of the wall clock, and now 136 to 146 ns. On one core the difference was lost in the noise.
To look at the window by the clock, in place of by the work done, failed the model: it then sees the work in progress at its peaks. The model's slow link also fails if a place's length fades in steps of 16 commits.
The window's law is that sensitive there, and a floor of a half, three quarters or all of the link's time under its aim only moved the failure to the outages.

## A fleet's warm-up
Twelve servers collapsed while 1,000 sessions a second were forked, each with 900 reads. Their cores were not full, so admission saw nothing.

| cause | now |
|---|---|
| A fork passed as a commit, at a commit's price. | It is a newcomer, is charged for each read that it copies, and keeps its room at the gate until it ends. |
| Only full cores shut the gate. | So do replicas that lag, and a leader at which over a batch has been waiting for two reviews. Newcomers then trickle in. |
| A commit with 1,000 reads is medium work, and there was room for 62. So 1,000 a second needed commits of under 62 ms. | A large cluster's gateways have up to eight times the room. |
| The swarm's balancer waited for `/readyz`, so lag moved agents to the members. Their handshakes starved Raft. | It goes by `/routez`, and handshakes get a quarter of the cores. |

On one machine neither the old build nor the new one stayed collapsed. With a warm-up of 35 s, twelve nodes on five cores were back within their waits after 20 s and 30 s, and gave up on 26 requests and on 1. So none of this has been shown to cure the servers.

"Charge a fork at the gate for what forks have lately copied" lost. The smallest window then holds one fork, and three nodes on a full host made 85 attempts a second in place of about 500.
With their followers' links limited to 100 Mbit/s and 1,200 forks a second offered, they made 252 a second with the fork's room kept at the gate, and 169 without. That is one run each, on a host with several times more work than cores.
