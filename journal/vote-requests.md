# When may a candidate ask for votes?

## The problem

A node could [win one term twice](bugs/term-won-twice.md), since its requests for votes left before its own term was on its disk.

## The options

| option | cost | verdict |
|---|---|---|
| Hold the requests until the term is durable. | An election takes two syncs in turn, and not side by side. | Chosen. |
| Send them at once, and hold only the counting of the answers. | None. | Unsafe, by reasoning, and not built. |
| Put the term in the note, which outlives a kill. | None. | A power cut erases the note, and the rule for old disks would have to cover a second case. Not built. |

The second was my first choice, since the syncs would still overlap. But a request also names the end of the candidate's log, which may be in memory only.
A voter with a slow disk grants it, the candidate is killed and comes back with a shorter log, and it stands for the same term. The late grant then counts for a log that the voter would have refused.
A request that waits for the sync names a log that is durable, and its term is never asked for again.

## In the simulation

The first form of the fault killed a candidate as soon as it had won with a stalled disk, and the run failed only if a term was won twice. With the bug planted, 24 seeds did not find it:
the restarted node must also win the race for that term. So the run now fails at the first win. It still checks, under every fault, that no term has two winners.
