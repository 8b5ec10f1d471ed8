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

With that, the plant is found at seed 34 of 40, so the ordinary test is the surer guard.

## Failover, measured again

`bench/compare --quick --loads 1 --workloads peak --read-scope session --kill-leader --duration 16s`, alternately, on 32 cores of an AMD EPYC whose host was busy. Every history was checked.

| build | longest gap in accepts, ms | read p99, ms | commit p99, ms |
|---|---|---|---|
| release 8 | 60, 80, 80 | 32, 56, 37 | 75, 163, 95 |
| with the fix, and the rest of release 9 so far | 110, 70, 70 | **1,588**, 27, 26 | **1,824**, 62, 67 |

The second sync does not show. The first run of the new build fell behind for a while, and its killed node took 4.2 s to be ready, against 2.5 s. The cause is not known.
