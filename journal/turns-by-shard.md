# Turns by shard

## The problem
The keeper of [turns](hot-shards.md) had one list of held requests, and went through all of it after every step of any session.
Its cost was the square of the waiters: 500 hot shards with 20 writers each took most of the leader's core, and more were past its caps.
Every read of a hot shard was also a call to the leader, though nearly all readers have never lost and are answered at once.

## What a pass really needed
Three facts were scratch values that one ordered pass filled in: how many holds are ahead on a shard, whether an older read wants it, and whether it is kept for that read.
All three can be read off sorted lines at each shard. So a hold can be judged alone, and a step need only look at its own session's holds, and at the lines of a shard where a turn began or ended.

| option | verdict |
|---|---|
| Let steps share a pass, once there are 256 holds. | A trial took 0.35 cores where the whole pass took 0.8. It delays answers, fails one scripted test, and is still a square. |
| Pass over the connected component of the shards that a step touches. | Not built. It keeps the old pass unchanged, but writers of two shards each make one component of everything. |
| **Lines at each shard.** | Chosen. No rule changes, and no scripted test did. |

## What each change gained
`go test ./internal/gateway/turns -run XXX -bench Fleet` drives the queues in fake time. The figures are cores, with the benchmark's own writers, from one run each on a busy machine.

| shards, writers, think time | before | lines at each shard | and a slower census |
|---|---|---|---|
| 1, 300, 0.1 s | 0.004 | 0.001 | 0.002 |
| 1, 10,000, 1 s | 2.2 | 0.08 | 0.06 |
| 500, 10,000, 1 s | 4.0 | 0.10 | 0.11 |
| 1,000, 20,000, 1 s | 24.7 | 0.31 | 0.18 |
| 1,000, 20,000, 30 s | 0.25 | 0.07 | 0.04 |
| the same at 1 s, each writing two shards | | 0.46 | 0.26 |

Attempts for each accept stayed within 6%, except at 20,000 quick writers. There the old caps left some to race, and attempts fell from 5.1 to 3.6.

I expected the steps to be the whole cost. With the lines, 70% of what was left was the review, which counted every waiter twenty times a second and missed the processor's cache for each.
So a review now takes that census only as often as a twentieth of a core allows, and in between looks at the holds whose deadlines are near. Below 5,000 waiters nothing changes.
Sessions that lost once and went away are not visited at all.

On three real nodes with four cores, the workload `hot-many` had 20,000 writers of 1,000 shards, and 2,000 reads a second by watchers. Each build ran once, under `perf`.

| | before | now |
|---|---|---|
| the keeper's cores | 0.93 | 0.11 |
| accepts a second | 225 | 289 |
| attempts for each accept | 9.5 | 7.5 |
| the reads' p99, s | 29.8 | 2.8, which is a hold |

## Readers that have never lost
A gateway must know whether a session waits in a queue, also if it lost at another node.

| option | verdict |
|---|---|
| Ask only about sessions that lost at this gateway. | An agent that changes nodes is never held. |
| Have the leader's window say so in the read's result. | The read is recorded by then, and it must not be recorded before its hold. |
| Send a Bloom filter of all waiters with the list of hot shards. | That is 20 KB for every node at each change. |
| **Tell all nodes of each new waiter, at the next review.** | Chosen. It costs 9 bytes for each waiter and node, every ten seconds. |

Where attempts are costly, a session's first rejection waits up to 0.1 s for that news to go out. Among quick writers it does not, so one that changes nodes may make one more attempt.
Twenty patient writers that send each request to another node still make under 2.2 attempts for each accept.

A commit to a hot shard still asks the keeper, whoever sends it. Only the keeper knows whether the shard is reserved at that moment, and a commit that slipped in would waste a whole turn.
