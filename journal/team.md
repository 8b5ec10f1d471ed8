# The team: a workload that counts work done

**Problem.** The swarm's agents think for half a second and collide on one attempt in ten, so its figures said nothing of a team whose
model calls take 3 to 60 s and who all share a board. A scripted trial of such a team, over the official MCP SDK on `42a5c23`, finished 1.8 tasks a minute
with 100 agents, at 41 attempts for each accept. It took 25 minutes a run and left no history to check. [The workloads](../internal/verify/swarm/README.md#the-planning-team) repeat its script.
How agents use parts, takes and adds, and how they slip, comes from a discrete-event model that was written before any of those was built.
Nothing was adjusted after a run.

Triples below are tasks a minute / model calls a task / attempts an accept. Each is one run of 100 agents on three nodes, for 25 of the team's minutes, on shared cores.

## Does it repeat the trial?

| on `42a5c23` | the trial | `team` |
|---|---|---|
| default turns | 1.8 / 303 / 41 | 2.3 / 242 / 40, and 2.0 / 279 / 41 |
| `--turns=false` | 3.4 / 194 / 30 | 3.4 / 194 / 30 |
| `--turns=false`, time compressed 100 times | | 3.2 / 204 / 31 |
| default turns, time compressed 10 times | | 1.5 / 128 / **15** |

With turns a run finishes only about 50 tasks, so the first row's gap may be chance. The script differs in three ways:

- A finished task's line is given to a new task. The trial's 600 lines would last 300 agents for two minutes, and a board long enough for a run would have 300 KB.
- The person writes through a session, and not through the operator's route. So the swarm needs no operator's token, and the history has every commit.
- It sends no MCP `initialize`.

## Compressing time

The last row is the trap. The server holds a loser for 6.4 s by the clock, which a team that runs ten times as fast takes for a minute, so it seems to have patient clients.

| option | |
|---|---|
| Scale the server's clocks too | Not built. It would put a switch for tests into the product, and elections and disks do not scale |
| Run the team in the simulation | Not built. Holds would be exact, but it would not be a running cluster |
| Compress only the agents | Chosen, with real time wherever holds matter. Teams that read parts lose nothing by it: 145.8 and 384 in real time, 145.9 and 383 at ten times |

## What each operation gains

At `8bc0b05`, over HTTP, with `--turns=false` and time compressed ten times.

| operations | measured | the model had said |
|---|---|---|
| none | 3.4 / 194 / 30 | 3.3 / 199 / 31 |
| blind append | 3.4 / 192 / 30 | 3.5 / 189 / 30 |
| add | 3.3 / 199 / 31 | 3.5 / 190 / 30 |
| parts | 3.2 / 206 / 31 | 3.7 / 175 / 28 |
| take | 8.4 / 65 / 13 | 8.3 / 66 / 13 |
| take and append | 35 / 17 / 3.9 | 32 / 18 / 4.2 |
| all but take | 3.6 / 185 / 29 | |
| all but append | 8.5 / 66 / 13 | |
| all but parts | 109 / 6.1 / 1.50 | 109 / 6.1 / 1.5 |
| all but add | 126 / 6.2 / 1.21 | 126 / 6.2 / 1.2 |
| **all four** | **146 / 5.6 / 1.07** | 148 / 5.6 / 1.1 |

The board, the log and the budget each limit the team, in that order, so only the take gains anything alone.
Parts do not help with the board: an agent that reads the open lines goes stale at every claim, as one that reads it whole does.

**Steering** is worth nearly all of it once agents slip. With 10% of slips and default turns, the team finished 143 tasks a minute over MCP, and **16** over HTTP, where a plain GET
keeps its rule and the session is left with a whole read of the board or the log. That run had holds in compressed time, so take the 16 as rough.
The script always obeys a hint. How often a real model would is not known.

## Slips over HTTP

A session that has fetched the whole board can commit only if the board stands still while it thinks. The contract lets no part replace that read, and has a plain GET give the content.

| option | tasks a minute |
|---|---|
| Nothing but [firm turns](patience.md#firm-turns), which free about one trapped session in five minutes | 32.5 over 11 minutes, in which most agents become trapped |
| Longer turns for the trapped | Not built. The model gave 28 for unlimited ones |
| Steer every GET under `--parts` | Not built. It breaks the contract, and a program would take the outline for the document |
| **Steer if the launcher adds `Prefer: outline`** | 146.1, with the leader killed six times |

So the aim of 120 is met only with that header. We see no way to meet it without.

## Slow rounds

A real-time run of 300 agents, on cores with a load of about 80, once had 531 answers of 503 and a commits' p99 of 3.9 s. The board then took one write for each round of Raft.
With [convoys for parts](convoys.md#convoys-of-several-shards) the same run, at a load of 100 to 150 and with six kills of the leader, had no 503 and a p99 of 0.36 s.
