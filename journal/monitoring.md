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
