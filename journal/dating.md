# Dating a request

## The problem
[The first design](arrival.md) dated a commit by a barrier that its gateway asked for when it looked at the request, and trusted one that was back within 100 ms.
Independent tests found a dozen ways to a stale accept from that: a paused process, a sibling within a tick, a barrier that was asked for late, a 503 whose retry was a new arrival.

## Options
The first three were prototyped in a design review, by a model, and the figures are its own. They are needless rejections of one agent with no rival, which reads on one node and at once commits on another.

| design | needless | what it leaves |
|---|---|---|
| A fetch helps only from an event that follows its write | 64 to 87% | |
| A commit arrives at the last position that its node knew | 1 to 8% | A paused node, whose knowledge is read too late |
| The same, but only after a stall or a barrier of over 20 ms | 0 | Those 20 ms, for fetches and siblings |
| **The kernel's stamp, placed in the order by the leader's clock** | 0 | The clocks' measure, mostly under 250 µs |

The third was the plan. It was not built here, for two reasons. A slow sync or a busy machine takes 20 ms often, and each time an honest agent that changes node would be rejected, since a follower learns of a commit lazily.
And it leaves two parallel PUTs that both win, with no fault.

## The design
Every member keeps a timeline of when each position was given out, in log time, thinned with age. The leader sends a gateway the part that it lacks with each verdict, and two readings of its clock.
Those bound the difference between the clocks from both sides, as in NTP. This took the place of the inheritance, which dated only the end of earlier terms.

A commit's span begins at the last position that had been given out by its first byte, and ends at a barrier. If its session has not changed since that start, as is usual, it needs no barrier.

## Wrong turns
- The gateway first took the upper bound of the clocks' difference, which never rejects an honest agent. A fetch at the leader then still overtook a first byte in 4 tries of 100. It now takes the lower bound if that is within 250 µs.
- The leader first corrected the times of earlier terms as it sent them. Log time stands still in an election, so the old term's last position and the new one's first had the same time, and one hid the other. The timeline is now moved back once, when a term opens.
- A span is not cautious by itself. A read that ended in it, by a reset or in scope `commit`, still permitted a write. That is right for a parallel commit and wrong in doubt, so the gateway tells the two apart.
- A session that was read back from disk gave no view from before its last event. That was often the receipt of a quick agent's fetch, just after its commit had arrived. It now stores its last change.

## What the checker allowed
This has [since been narrowed](strictness.md) to each commit's own span.
A stored rejection can name a read that had ended before its commit was sent, which the checker had called groundless. Without `--strict` it now allows that for a minute, and the simulation for 5 s and its longest outage.
It also allows an `unread_target` that names every write. A strict check does so only if the session was active meanwhile, and the commit took over a second or the run declares that memory was short.
With faults it is enough that the commit took 100 ms: a leader that has restarted from a snapshot can date nothing before that, so one seed's span began 9 s early. Its tests of accepts are unchanged. The simulation's are stricter: it holds a commit to 20 ms from its start, and excuses no failed fetch.

## What it costs
These runs were on loopback, on a machine that other work kept busy. "Before" is the build without any of this.

| | before | after |
|---|---|---|
| Needless rejections of an agent with no rival that reads on one node and commits on the same or another, after 0, 5 or 20 ms; 3 and 6 nodes, idle and loaded | 0 of 3,360 | 0 of 3,360 |
| Needless rejections in the peak at scale 0.15, on 3 nodes, three runs each | 0 of 7,067 | 0 of 6,724 |
| CPU for each accept in those runs, in µs | 1,465, 1,309, 1,311 | 1,420, 1,343, 1,462 |
| Needless rejections with six pauses of 0.8 s, and agents on random nodes | 0 of 1,632 | 9 of 1,613 |

The last was 20 of 1,639 while every request in a stall was dated at its start. The design review's prototype had 173 in about 3,200 attempts.

The independent check of records ran two scenarios under 17 faults. It counts the breaches that the docs except:

| accepted wrongly | before | after |
|---|---|---|
| a commit that waited in a stalled node | 5 | 0 |
| a PUT that overwrote a sibling which was sent just after it | 5 | 0 |
| a write after a lost answer | 1 | 0 |
| on a fetch that was answered late (a violation) | 5 | 0 |
| a retry after 503 or 429, on a fetch or over a sibling | 16 | 23 |
| a retry after a timeout or a lost connection | 86 | 89 |
| on an answer that the network delayed | 29 | 24 |

So the narrowing of [KB7](bugs/kb7-retry-after-503.md) and [KB9](bugs/kb9-lost-answer.md) does not show in that mix of faults.
The same check also flagged 7 needless rejections that its list does not allow. The two that were traced followed a commit that had waited in a paused node:
its rejection named a read from within its span, which then did not count as checked, so the agent was rejected twice. Marking such a read as checked would let a later fetch replace one that a commit in flight may never have seen.
That run was made before a request in one packet was dated exactly. A second, after that, flagged 2, which were not traced.

## Later changes
- A position is now dated by [when it was stored](bugs/kb8-first-byte-window.md), less the 250 µs by which a gateway may take it to be later.
- The kernel's count of packets is taken [for each read](bugs/own-commit-rejects-after-pause.md), and a clock that has [stood still](bugs/suspended-host-dates-commit-late.md) dates nothing early.
- All copies of a key in one node are [dated by the first](bugs/retry-overtakes-first-copy.md).
