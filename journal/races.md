# Races: a record of what the roll call rejects

**The problem.** A new design of the roll call must accept nothing that the old one rejects. The checker cannot say that, since it has to excuse what the known issues allow: a stale retry may pass if its first copy's node is lost in time. Two prototypes passed nearly all tests, and yet accepted 7 of 627 and 42 of 96 retries that the product rejected. Only playing the same histories on both builds showed that.

**The choice.** [Races](../internal/verify/sim/README.md#races-and-costs) are such histories, and their verdicts on f30e2a83 are kept in a file. All of this was written by a model that did not write the new design.

| option | what came of it |
|---|---|
| Keep the prototypes' tests in `internal/node` | They put copies into the table of arrivals and set marks by hand, so they test a design by its own insides. A paused node there still runs. Not built. |
| Real requests on pipes, in `httpapi` | Built for the counts of messages. Every plain commit needed a canvass there, unlike on sockets, and six counts took 110 core-seconds. Dropped. |
| The simulation's hosts and model of TCP, with the product's own thresholds | Chosen. Pollers, pauses and losses of power are as in the seeds, and a race takes 0.6 core-seconds. |

**Chance.** Each build has other schedules, so a verdict that depends on the schedule would fail builds at random. A race draws its history from its name, and only its schedule from the seed. CI plays the races that had no varying verdict in 16 schedules or more. Of the first 67, one varied, and only after its eighth. The others have fewer schedules behind them: if one fails, first play it more often on the recorded build.

**What they found** in [the register](register.md). There are 820 races in nine families. The last four families were written after reading the new code, and recorded on the old.

| races | what newly passed | what was done |
|---|---|---|
| `members/20`, `members/25` | The copy's node stopped, and the members then restarted together. | A member tells all nodes of a lost witness's doubts. |
| `members/99`, nine of `orphans` and three of `tangles` | The same after a loss of power, a pause or a cut; or no member that had heard was in reach. | Two standbys hear what the members do. |
| `cuts/91`, `stalls/32` | Before `finalize`, a commit gave a slow node 50 ms. Release 9's canvass had given it more. | It waits 150 ms until then. |
| `late/1`, `late/55`, `stalls/48`, `stalls/78` | A sibling's commit had become about 45 ms quicker. So its agent sent the retry sooner, and the same wait of 50 ms ended while the first node was still paused. In `stalls/48` the sibling is now accepted 8 ms after a slow upload's first byte, and so within [the window of 20 ms](../docs/design/delivery.md#what-stays-uncertain). | Nothing. The test lists these four and does not compare their verdicts. |

The last row is a limit of the method: a race's steps follow each other's answers, so a quicker build plays a shorter history.

With those cures, one schedule of all 820 kept 3,463 rejections, and rejected 103 commits that the old build had accepted. Beside the last row, one agent of `late/20` passed in 1 schedule of 8, against 0 of 15 before. Its retry races a node that wakes from a pause of 400 ms, and two like agents of that race varied on the old build too.

At `03d648bc` one schedule of all kept 3,464 rejections. Two races still vary, so `-races '.*'` may fail on them:

| race | schedules in which it passes | what the log shows |
|---|---|---|
| `late/20` | 8 of 48 | The first copy lies in the socket of a paused node, and the retry is placed 26 ms after that wakes. By the code, the retry's node still takes it for absent, and does not wait. That is [kb7](bugs/kb7-retry-after-503.md). |
| `members/44` | 2 of 12, and the old build played only one | Half a head waits for 4 s, and its rest comes 3 ms before the retry, just after all members have restarted. Agents of this kind varied on the old build too. The cause was not found. |

A claim could leave out every node that has not answered, so that its flags count. That would close the first. But a dead node's flags for a balancer's address would then send back each commit by MCP, so it was not built.

**The audit of skips** now fails a run only once the leader has placed the commit, and asks beside the commit, so that no flag gains time. Its first form failed seed 1005 wrongly: the copy that it had found got a final 422 before the leader's check. It now asks again before it fails. Seed 1074 was the audit's own slip too: it had noted the witnesses before they had their numbers. In four seeds, of which two had the register, it found the plant `register-has-no-flags`, and not `late-mark-passes`.

**Wrong guesses.** A count that included the leader's calls for marks varied by up to 5 messages an attempt between schedules, which is more than the test allows. Those calls are now counted apart, and amid a crowd, where they are at their limit.
The first counts of messages showed a plain commit's submissions growing with the cluster. The readers in the background had kept their sessions, whose later reads took a second submission. Each read now has a new session.
