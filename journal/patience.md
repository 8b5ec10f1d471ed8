# Patience: hold for as long as the client waits, and reserve as little as possible

## The problem
[Turns](hot-shards.md) were tuned for writers who think for 0.1 s. A model thinks for seconds, and a writer could be held for only 6.4 s between attempts.
300 writers who think for 2.5 to 7.5 s made 79 attempts an accept at `42a5c23`. Fewer than ten writers got no turns at all.
[The planning team](../internal/verify/swarm/README.md#the-planning-team) finished about 2 tasks a minute with turns and 3.4 in a race, at more calls for each.

## What saves attempts
Only holding does. A reservation saves none: whoever has read the current version makes its attempt anyway, and all but one of them lose. It only decides who wins,
and makes the shard wait for a mean think time where a race takes the least of many. The team's commits write several shards, and such writers always had their turns alone. That is why turns slowed it.

So on a shard whose attempts are costly, a turn is a heat of one lane, for writers of several shards too. Each task makes one first attempt, and each accept lets one waiter go.
That gives two attempts an accept, if clients wait long enough. Reservations remain only for writers who would starve.

## How much to reserve
All figures in this section and the next are single runs in simulated time, of three real nodes below the HTTP server (`TestTable` in `a0ad419`).
The team has 100 agents and default patience. Cells give tasks a minute / model calls a task.

| turns alone that others cannot wait out | commit | first 25 minutes | minutes 40 to 90 | longest task in 90 minutes |
|---|---|---|---|---|
| none: `--turns=false` | | 3.5 / 187 | 4.8 / 117 | the whole run |
| a fifth of the time | `87a5aa7` | 4.1 / 121 | 4.6 / 98 | 70 minutes |
| **a third of the time** | `02a853d` | 3.7 / 134 | 4.2 / 108 | 71 minutes |
| whenever a writer is overdue | `d78d2da` | 3.6 / 138 | 3.1 / 156 | 86 minutes |

With no bound, turns lose to the race on both counts, but only once writers have become overdue. The first 25 minutes hide that.
A fifth is best for the team. But among 14 writers who think for 10 s, one then waited for 356 s, where an existing test allows 350. With no bound it was 251 s.
We took a third. In the long run it costs the team an eighth of a race's tasks, and saves a twelfth of its calls.

A pause after every turn alone was wrong, though. Writers become overdue in bunches, and each then waited for the pauses of all before it. That test failed by chance, at 352 s.
So a shard now saves up time with heats only, for eight turns alone at most. The share in the long run is still a third. The team's rows were not measured again.

| the 14 writers, on 19 random seeds each | longest task: least, median, most | median time for an accept |
|---|---|---|
| a pause after every turn alone | 231, 286, 333 s | 8.4 s |
| eight turns saved up | 222, 243, 269 s | 9.0 s |

## What patience gains
Attempts per accept, for writers who think for 2.5 to 7.5 s. The writers of a log rest between tasks, and keep it about 95% busy.

| | race | default | 30 s | 5 h |
|---|---|---|---|---|
| board, 300 writers | | 78 | 17.8 | 2.00 |
| the same, and the leader crashes | | | | 2.01 |
| the same, and a fifth hang up after 5 s | | | 29.0 | |
| board, 20 writers | | | 2.96 | 2.00 |
| log, 5 writers | 3.26 | 2.62 | 1.98 | |
| log, 10 writers | 3.64 | 2.93 | 1.95 | 1.95 |
| log, 20 writers | 3.92 | 3.02 | 1.97 | |
| the team: tasks a minute / calls a task | 3.5 / 187 | 4.1 / 121 | 2.8 / 82 | 1.6 / 28 |

The logs of 5 and 20 are from `02a853d`, and the rest from the design with a fifth. For the team, patience trades tasks for calls, since a heat of one takes a mean think time.

On real processes in real time, one run each on shared cores, with every finished history checked and no violation:

| | attempts per accept |
|---|---|
| `hot-board`: `42a5c23`; the new default | 79; 79 |
| with `--patience 30s` | 21.3 |
| and a tenth hang up after 5 s; a fifth after 10 s | 23.4; 22.3 |
| with `--patience 2h`, and the leader killed | 1.8 from the run's timeline, leaving out the 10 s after the kill. Its history was not checked |
| `hot-logs`: a race; the default; `--patience 30s` | 3.69; 2.94; 1.88 |
| `hot`, old and new side by side | 5.82 and 5.79, at 11.7 and 11.6 accepts/s |
| `hot-mixed`, likewise | 7.01 and 7.23, at 8.9 and 8.6 accepts/s |

The swarm counts an attempt when it is answered, and in the 10 s after the kill it counted 160: a third of the writers had been held on that node.
With 30 s the real run is worse than the simulated one. It was short, and writers who start together come back in waves, between which a heat has one runner.

Later runs of 8 minutes on overloaded cores count the leader's kills in:

| | kills | attempts per accept |
|---|---|---|
| `hot-board` with 30 s. 201 of its 300 writers had no accept, of about 140 in all | 3 | 19.9 |
| and a tenth hang up after 5 s | 3 | 26.4: 21.6 for the patient, 43 for the others |
| with 2 h, from the timeline, with no check of its history | 1 | 2.85 |
| `hot-logs` with 30 s | 3 | 1.90 |

In one pair of 13 minutes with no kill, `team` finished 2.7 tasks a minute at 202 calls each by default, and 2.3 at 324 in a race. That is only 35 and 30 tasks.

Other agents kept their rate. In one pair of 50 s, side by side on crowded cores, 300 agents of `closed` made 285.8 accepts a second alone, and 287.2 beside `hot-board` with 30 s.
That board made 26 attempts an accept, since every writer's first attempt fell into so short a run.

## The hold itself
- A hold is silent. Interim answers, redirects and 429 each break some common client.
- The request keeps its usual deadline until the keeper says that it is held. Otherwise a lost message would keep a watcher waiting for an hour. The deadline then moves by the time held.
- That first answer has a ticket with the waiter's place, which the gateway shows to the next leader. Places are positions, so they compare across leaders, and nothing is replicated.
- The socket's poller reports a hang-up, so no held request polls. The read is then not recorded: it would count, and make the session's turn stale.
- A cancellation is remembered for two minutes. A read that was held for longer could pass for delivered, so an MCP read is held for 90 s at most.
- A node's timeline forgets detail with age, so a held fetch notes after a second where the order stood when it came.

## Firm turns
A light write can be held for 2.7 s by default, so a whole writer who thinks for longer never won among frequent ones. Somebody has to be turned away.

| option | verdict |
|---|---|
| Turn light writes away in every turn alone | Not built. Turns alone may take a third of the time, and one slip would cost the whole team that. |
| Answer them with `not_your_turn` | Not built. That is a decision under rule 4, and its advice, to read the shard, would trap the light writer too. |
| **429, only after two crossed turns, and for 5% of the time** | In simulated time, a writer who thinks for 8 s got through an append a second after 106 s. The appends were refused for 5.75 s. |

## Wrong guesses
- *A ticket restores the order.* The first version gave 3.03 attempts with a crash. Restored waiters came to a shard that had no turns until the next review, and all were let go.
- *A place is all that a waiter needs from a ticket.* A new keeper forgot how many had passed it, so it became overdue late. With that count, the longest task of 20 writers through a failover is 171 to 192 s. Without it, it was 197 to 215 s.
- *Nothing is left to try against a sitter.* Its first turn looks like a slow thinker's, but its second does not: the slow thinker has committed in between.

## What falls short
- With default patience 300 writers gain nothing, and logs stay above 2. A writer who thinks for 5 s comes back every 11.4 s at least, whatever the order.
- Likewise 60 writers who give up after 5 s make 5 attempts a second by themselves, which takes the board to 29.
- Clients that share a token share its shortest patience.
