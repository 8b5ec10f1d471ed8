# Counting requests, and noticing blocked sessions

## Counting

The observer runs 68,000 times a second at the peak, and CPU per request is what we are judged by. The budget was 200 ns, with no lock and no allocation.

Four ways to keep the same counts, on the peak's mix of reads and accepts (`BenchmarkCounting` in `internal/server/monitor/trial_test.go`, commit 41f9ab0).
Three runs each, one way after another, on an AMD EPYC machine with 32 cores and a load average near 70. Go reports wall time for parallel runs, so CPU is up to four times the last column.

| way | ns, 1 core | wall ns, 4 cores |
|---|---|---|
| client_golang vectors, labels looked up each time | 195, 210, 206 | 282, 364, 329 |
| client_golang, children looked up once | 66, 75, 74 | 85, 108, 132 |
| bare atomics, shared | 33, 36, 33 | 80, 77, 87 |
| bare atomics, a stripe for each core, chosen by a `sync.Pool` | 51, 52, 47 | 24, 22, 24 |

The first version was the shared atomics, on the guess that two or three contended cache lines would be cheap. On one core it wins.
On four it costs over 300 ns of CPU a call, and the stripes about 90. A benchmark contends far harder than a server does, but in a server too
the last core to count is seldom this one. So stripes, with client_golang used only to serve a scrape. The dashboard reads the same counters.

The whole observer then took 55 to 62 ns on one core. That is with warm caches. In 40 s profiles of three nodes at a tenth of the peak it had 9 of 5,056 samples, or 0.18%.
Divided by the requests that would be about 330 ns each, over the budget, but nine samples say little and the machine was oversubscribed three times.
The likely cause is that the counters have left the cache between requests. It has not been measured at the full peak on a quiet machine.

## Blocked sessions

An agent that keeps its name under scope `session` fails in one of two ways. It ignores what a rejection names, and the same carried read rejects it for ever.
Or it fetches what is named, but holds so much that something else has always moved. Only the first can be told from rejections alone; the second needs to know
that no accept came between, and an accept may take no lock. So a streak lives in a `sync.Map`, and an accept only looks it up and sets a flag.

Keeping the streak in the session's replicated state would be exact across nodes. It was not built: it would change the log's projection for the sake of a hint.

One threshold does not fit both. At 800 rejections a second, a limit low enough for a slow agent that is stuck would be met by chance many times an hour.
Hence three for the same read, which chance cannot cause, and ten for any. Both were chosen by that reasoning and then checked, with one run of 20 s each on three nodes:

| workload | rejected | sessions reported |
|---|---|---|
| `peak-working-set`, scale 0.05: one name, bounded reads | 19% | 0 |
| `hot`: 300 writers on one shard | 85% | 0 |
| `careless`, with 100 agents that keep their names | 56% | 0 |
| `peak`, scale 0.05, with `session = "agent"`: the mistake itself, by agents that do fetch again | 53% | 4 reports among 250 sessions |

The last row shows the limit. Agents that fetch again are slowed long before they are blocked, and only the conflict rate and the `carried` marks show that.

## Every session that keeps failing

The list above held only sessions that a carried read blocked. The README's own bob, who retries blindly, was not on it, and nor was a session that got
`unread_target` or 410. Any failed commit that is the session's own fault now counts, under the same two limits, and the latest failure names the remedy.

A node also kept listing a session that had recovered through another node. Three ways to learn of that were weighed:

| way | why not, or why |
|---|---|
| every node notes every accept by session, and the survey asks them all | a cache miss on each accept, and the answer dies with the node |
| count failures in the session's replicated state | refusals such as 410 and 412 are not in the log |
| ask a replica for the position of the session's last accept or reset | chosen: the state has it already, and only long streaks are asked about, once a second |

A streak is listed only after that check. Otherwise an agent that picks a random node for each request shows each node a run of rejections with no accept between.

Two first versions were wrong, and the swarm showed both. `parallel` had 270 sessions reported for blind retries in 6 s, because six commits sent at once are rejected for one cause.
A commit that began before the last failure was answered now does not count. And `careless` had 58 reported for using a key again, when they had only sent one request twice.
That reason now takes two replays in a row.

## Sessions near their limit on reads

Only a session's replicas know its distinct reads, and they apply them only when asked. Reporting the count with each commit would miss the session that reads 10,000 shards and then commits once.
So the monitor picks one read in 312 (32 in a limit's worth), leaves its session's name in one of 128 slots, and asks about those once a second. A session is listed at three quarters of the limit,
which leaves eight picks on average before it is pruned. By arithmetic, a third of the picks find their slot taken at 40,000 reads a second on one node, and more beyond.

Drawing a random number for each read cost more than the rest of this work had saved: the observer was no faster than before. The pick now scrambles the nanoseconds that the request took.

| `BenchmarkObserve`, seven runs each, alternating, on a busy machine | ns, 1 core | wall ns, 4 cores |
|---|---|---|
| 3862369 | 71 to 78 | 20 to 31, median 21.2 |
| with a table in place of the buckets' binary search, one atomic add fewer, and the picks | 57 to 62 | 19 to 22, median 19.7 |

The changes were not timed one by one. Most of what is left is three atomic adds. Packing two of them in one word might save 5 ns, and was not tried, since the sum could overflow between two drains.

## Keeping rejections

A ring of 25 lasted two seconds under load. A minute at 2,000 a second is 120,000, which as structs would give the collector most of a million pointers to follow.
They are kept encoded instead, in 256 chunks of 64 KiB. A search skips the chunks that lack its text with `bytes.Contains`, and holds no lock meanwhile.

## Waiting for a stale read

`GET /v1/session?wait` polls replicas every 0.2 s, and not at all while the log stands still. Having each write look for waiters would answer sooner,
but every commit would pay for it, and the model call that is to be saved takes seconds. Reads and versions come from different replicas, so a session's own commit
between the two looks seemed to make it stale. The reads are now looked at again after the versions, and only those that still count are marked.
