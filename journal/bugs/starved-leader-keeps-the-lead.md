# starved-leader-keeps-the-lead

Status: fixed.

**Found by** [the runs on sixty servers](../sixty-servers.md#what-stands-in-the-way), by a model.

**How it showed.** A build made 30,877 accepts a second while its leader's host withheld 17% of the cores, and 13,939 while it withheld 43%. The other members had cores to spare, and the lead stayed for six minutes.

**Cause.** A leader gave way only for late heartbeats or lost packets. A host that takes a few milliseconds at a time makes no heartbeat late, and a laden leader is allowed more lateness still.

**Fix.** Each node reports what share of the time that its cores want is stolen. A leader that has lost 35% for 3 s hands over to a member that loses under half as much.
That share stays with the host. In those runs' samples one leader lost 65%, and 58% as a follower; its heir lost 24% before it led, and 17% and 5% after. Leaders that were busier than either lost 5 to 19%.

| option | verdict |
|---|---|
| Lower the limit on lateness | Not built. Load makes any leader late. |
| Stolen time as a share of all time | Not built. It rises with the load, so any idle heir would look better. |
| The time that threads wait for a core | Not built. The leader's own packets cause much of that. |
| Call such a node slow | Not built. That takes four times the median's score, and the median host lost a fifth. Balancers would also send its agents away. |

A host that caps its guest steals only from a busy one. Each member then gives way once in five minutes, at most.

**Cost.** A hand-over at each such spell, and two bytes in a heartbeat. It waits for `finalize`. A leader that other programs on its own machine starve still has to be late to lose the lead.

**Tests.** `TestALeaderOnAStarvedHostGivesWayToTheMemberThatIsNot`, `TestTheLeadStaysIfNoHeirWouldDoMuchBetter` and `TestStarvationThatComesWithTheLeadDoesNotSendItRound` in `internal/node`, which are given the shares, and `TestTheStolenShareIsOfTheTimeThatWasWanted` in `internal/base/cores`.
No run on real servers has yet shown such a hand-over, and the simulation's hosts steal nothing.
