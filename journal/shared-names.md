# Several agents under one session name

## The problem

Ten agents that all send one Basic user name are one session. Each fetches a counter, adds one and writes it back, until it has had ten accepts.
When one of them writes, rule 5 turns the session's reads of the counter into a read of the new version. The next agent's write, planned on the old
number, is then accepted.

Ten Python threads, on three nodes of a busy machine. The counter should reach 100; each figure is one run.

| think | at 3862369 | with rule 12 |
|---|---|---|
| none | 54, 51, 57 | 82, 70, 73 |
| 0.1 s | 20, 17, 20 | 24, 26, 29 |
| 1 s | 11, 11, 12 | 13, 11, 13 |

## No verdict can tell

Two agents send fetch, fetch, write, write. So does one agent that makes two parallel calls and then writes twice, and the contract promises that agent
both accepts. It may use any number of connections, addresses and nodes. Whatever ten agents send, one agent may send too.

The only thing that the contract lets us reject is a write of a whole shard that was in flight while the session's own commit moved it (rule 12).
That saves the updates that collide, and agents that think seldom collide.

## What the candidates save

Each rule was put in front of a real cluster of three in memory, where a commit takes about 5 ms, and saw every node's requests, which is its best case.
Each agent had a connection of its own. The trial is `internal/server/monitor/trial_test.go` in commit d53f5b7. The figures are the counter after three seeds.

| rule | no thinking | 0.1 s | 1 s | 5 s | one write each, 5 s (of 10) |
|---|---|---|---|---|---|
| the contract, with rule 12 | 100, 100, 100 | 22, 19, 20 | 11, 10, 11 | 10, 10, 10 | 1, 1, 1 |
| scope `commit` | 100, 100, 100 | 23, 24, 25 | 15, 15, 15 | 12, 16, 14 | 4, 4, 4 |
| a write needs a fetch since the last write | 100, 99, 99 | 25, 26, 23 | 15, 15, 15 | 12, 16, 16 | 4, 4, 4 |
| reject a write of the same content as the last | 98, 100, 99 | 38, 33, 44 | 22, 23, 18 | 22, 21, 22 | 6, 6, 6 |
| hold a fetch, up to 3 s, until the one before it has written | 100, 100, 100 | 100, 100, 100 | 16, 18, 16 | 10, 10, 12 | 1, 1, 1 |
| judge a write by the version last sent on its connection | 100, 100, 100 | 100, 100, 100 | 100, 100, 100 | 100, 100, 100 | 10, 10, 10 |
| a name for each agent | 100, 100, 100 | 100, 100, 100 | 100, 100, 100 | 100, 100, 100 | 10, 10, 10 |

The same rules, against one honest agent with no teammate that repeats a habit ten times:

| rule | the habit that it hurts | how |
|---|---|---|
| the contract, with rule 12 | none of those tried | |
| scope `commit`, or a fetch for each write | writing twice after one fetch | all 10 second writes are rejected |
| the same content | saving again with no change | all 10 are rejected |
| holding fetches | fetching three times before a write | 60 s in place of 0.2 s |
| by connection | taking connections from a pool of three in turn | 5 of 10 writes are rejected |

Holding looked best beforehand, since it changes no verdict. But a hold must end within 4 s and a model thinks for longer, so it saves nothing where it matters, and it stalls every agent that polls.
Judging by connection saves everything, and is wrong for any client with a pool and for any proxy. Where the operator knows that each agent has an address or a certificate of its own,
`--session-from` gives the same result by naming them.

So the default is rule 12 and nothing more. What remains is to tell the operator.

## Noticing it

There are two signs, and neither costs a read anything.

1. A commit is stale because of the session's own commit. One agent can cause that, by two whole writes at once or a fetch that races its write, so it takes four in five minutes on one node.
2. The session fetched a shard n times, and has now replaced it n times with no fetch between. With n of 3 or 4 that is one sign, and with 5 it is enough.
   Edits and appends do not count, because they lose nothing. The count lives in the session's record, in two bytes that are not stored, so it is the same through every node.

The first sign alone was the plan. It cannot see the commonest case, ten tasks that each read, think for seconds and write once, because they never collide.
The second alone misses agents in a loop: after the first round their requests alternate, fetch and write, exactly as one agent's do.

Signs that were weighed and not built: a write that undoes the one before it (so does an agent that updates a status line), and writes that alternate
between connections (so do those of one agent behind a proxy that takes the nodes in turn).

How long ten agents in a loop went unnoticed, in the same trial:

| think | with no rest between tasks | resting as long as they think |
|---|---|---|
| 0.1 s | 2 s, 2 s, 2 s | 2 s, 2 s, 2 s |
| 1 s | 12 s, 14 s, 12 s | 8 s, 26 s, 16 s |
| 5 s | 6 min 9 s, 4 min 46 s, 4 min 20 s | 36 s, 2 min 52 s, 1 min 14 s |

Ten agents that each wrote once were noticed in every run, by their last write. With the Python threads above, `why` showed the name as shared after all 9 runs.

No name was reported as shared in one run each, of 6 to 10 s on three nodes, of `careless`, `every-write`, `hot`, `hot-blind`, `hot-several`, `parallel`, and a twentieth of
`peak-working-set`, `peak-random-node`, `peak-resets` and `peak-tasks`; nor in `careless` and `every-write` under scope `commit`. `TestOneAgentDoesNotLookShared` has twelve more habits.

## What is left

Updates are still lost until the operator acts. Two agents under one name, or agents that write different shards from each other's stale reads, may never be noticed.
One agent that fetches a shard five times and then replaces it five times is reported, wrongly, and suffers nothing else.
