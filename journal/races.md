# Races: a record of what the roll call rejects

**The problem.** A new design of the roll call must accept nothing that the old one rejects. The checker cannot say that, since it has to excuse what the known issues allow: a stale retry may pass if its first copy's node is lost in time. Two prototypes passed nearly all tests, and yet accepted 7 of 627 and 42 of 96 retries that the product rejected. Only playing the same histories on both builds showed that.

**The choice.** [Races](../internal/verify/sim/README.md#races-and-costs) are such histories, and their verdicts on f30e2a83 are kept in a file. All of this was written by a model that did not write the new design.

| option | what came of it |
|---|---|
| Keep the prototypes' tests in `internal/node` | They put copies into the table of arrivals and set marks by hand, so they test a design by its own insides. A paused node there still runs. Not built. |
| Real requests on pipes, in `httpapi` | Built for the counts of messages. Every plain commit needed a canvass there, unlike on sockets, and six counts took 110 core-seconds. Dropped. |
| The simulation's hosts and model of TCP, with the product's own thresholds | Chosen. Pollers, pauses and losses of power are as in the seeds, and a race takes 0.6 core-seconds. |

**Chance.** Each build has other schedules, so a verdict that depends on the schedule would fail builds at random. A race draws its history from its name, and only its schedule from the seed. CI plays the races that had no varying verdict in 16 schedules or more. Of the first 67, one varied, and only after its eighth. The others have fewer schedules behind them: if one fails, first play it more often on the recorded build.

**A wrong guess.** The first counts of messages showed a plain commit's submissions growing with the cluster. The readers in the background had kept their sessions, whose later reads took a second submission. Each read now has a new session.
