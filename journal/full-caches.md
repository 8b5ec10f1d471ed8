# A full cache costs only the sessions that do not fit

## The problem
[fleet-stays-collapsed](bugs/fleet-stays-collapsed.md): 15,000 agents with 900 reads each make 1,400 attempts a second at three gateways, each with one core and 896 MiB. The three members share a core. One gateway is wiped, and the rate falls for good.

The script needs six cores that nothing else uses, and the machine for development has none.
**So the question for a separate machine was: where does the time go after the wipe, and what does each cure gain by itself?** One with 32 cores answers that, with four clusters side by side on eight cores each.

The first runs showed something that the report had not: **the fleet also collapsed with no fault,** to 104 accepts a second after 90 s. All its sessions came due to be written whole together, which took 61% of a member's CPU.

## The cures

| cure | what was wrong | its test, before and after |
|---|---|---|
| Stagger | Sessions that began together were written whole together, and made new packs together. Each now has its own factor, from 0.5 to 1.5. | Of 100 forks, one checkpoint wrote all 100 whole, and now at most 25. |
| Put off | A rewrite takes about 1.4 ms on each of three replicas, also when no core is free. The limits are then three times as high. | Under half as many rewrites. |
| Share | Each fork was charged for the pack that it shares, at first to the budget for short sessions. A pack is now charged once, and lasts as long as some entry has it. | 100 forks take under half of 100 packs. |
| Keep | Each fetched session dropped one whose agent was thinking. A past is now taken only if there is room. | 200 sessions come to a cache of 100. Of 1,000 commits of those, 627 and 874 missed, and now 28 and 27. The replicas gave 249 and 1,512 pasts, and now 200. |
| Parts | A replica loaded a moving session, and encoded it. The gateway decoded it, made a pack of its own, and logged that. The parts now travel as they are stored, and the gateway applies them. A fork so gets its shared pack and its baseline back. This needs version 10. | No load. On twelve nodes the next commit sends 10 KB in place of 68. |
| Passing | Once its budget was full, a replica loaded a session again for each read. The last few that did not fit now stay, in a quarter of that budget. | Bursts of seven reads by 60 sessions took 198 loads, and now 60. |
| Route | A wiped node passed `/routez` after a second. It now fails that until it has its partitions, unless most others have no cores to spare. | `TestAgentsStayOffAWipedNodeOnlyWhileTheOthersCanTakeThem` |
| Pace | A source served a rebuild while its own replicas lagged, though the log then waits for just those. Each page now waits for them, for up to half a second. | 100 pages a second, and now 2. |

### Who gives way in a full cache
Nothing says that a session has ended or moved away, and such sessions must not keep others out.

| option | verdict |
|---|---|
| The least recently used, as before | Agents work in turn, so that is always the next to be needed. |
| Nobody, until it has been idle for minutes | Not built. With sessions of a few tasks, the cache would hold only dead ones. |
| One that has paused for longer than 31 pauses of 32 | Built first. In the test a fleet changed its rhythm, and 357 of 1,000 commits missed. |
| **One that has paused for twice as long as seven pauses of eight** | Chosen. The cache learns that time from its sessions. |

An eighth of the budget is kept for growth. A session that is left out keeps a small entry, which knows the room that it needs, so it is fetched in vain only once.
`TestSessionsThatAreTooLargeAreNotFetchedAgainAndAgain` allowed 8 fetches in 5 s, which rested on a timer that has gone. It now allows one for each of its 20 sessions in 50 s.

## What each gains alone
These are accepts a second from 50 to 70 s after the wipe, of 1,400 offered. The script fails below 700. Each is one run of a build with switches, before the leader kept the roll call's flags.
In that build rewrites came half again as late, and were not put off. A wiped node kept agents off whatever the others' load.

The machines differed. Before the wipe a gateway used 0.39 of its core on the first, 0.43 on the second, and 0.46 on the third. A fourth could not carry the load at all, and its runs are left out.

| | machine | after a wipe | with no fault |
|---|---|---|---|
| before | first | 263 | 444 |
| stagger alone | second, third | 602 | 1,367 |
| share alone | second | 679 | |
| keep alone | second | 881 | |
| parts alone | second | 560 | |
| passing alone | third | 332 | |
| route and pace alone | third | 133 | |
| all | second | 1,390 and 1,389; 1,171 if the node stays away | 1,393 |
| all | third | **376 and 500** | 1,389 |
| all but route and pace | third | 1,227 | |
| all but passing | third | 1,263 | |

A collapsed run varies by a factor of two from one ten seconds to the next, so these rank only roughly. Keeping is the one cure that passes alone, and the stagger alone ends the collapse with no fault. The runs show no gain from passing.

**The wrong guess was that keeping agents off a wiped node must help.** It came back within ten seconds, but agents that have moved stay where they are. So two gateways carried all, beside a third that was nearly idle, and on the slower machine they could not.
Hence the rule that the others must have cores to spare. The third machine's members were also full from the first rewrites on, and so those are now put off.

## The result
Three rounds each ran the script on `3b4cf95b` once and on `3a2b89e1` three times, side by side on 32 cores. Both have the leader's register of flags. The two last changes were not measured apart.

| accepts a second, 50 to 70 s after the wipe | before | after |
|---|---|---|
| two rounds on a quiet host | 193, 589 | **1,388 to 1,393 in all six,** and never under 1,379 in any ten seconds |
| a round in which the cores waited 700 s in all for their host, and a gateway used 0.7 of its own before the wipe | 205 | 1,564, **327 and 694** |

So the cache no longer holds the fleet down. Gateways that have too little CPU for the move still collapse.

## Other caches

| cache | when it is full | |
|---|---|---|
| Baselines of sessions that have no state | Each took 10 KB of the budget for short sessions, and dropped those. | Mended: they count as long, and need room. |
| Forks' packs | It kept the latest few, so with many parents each child got its own. | Gone; see Share. |
| Short sessions | It drops the least recently used, so all may miss. | Left. A miss costs [about a tenth more](views.md). |
| The gateway's older versions | It is emptied, and one batch of packs then waits for its next event. | Left. |
| Checked JWTs | Beyond 32,768 in turn, each attempt checks a signature. | Left. |
| Heads, and pages of listings | They drop at random, so a share still hits. | Sound. |
| The leader's hashes of packs | It keeps those that are in. | Sound, but it has a copy of a shared pack's for each session: 67 MB here. |

Those that are left were read, and not measured.

## What stands in the way
- **A session's first commit at a new node** still has a replica load it, is judged read by read, and logs all its reads: 76 KB between nodes, against 5. With a handshake that is more than a busy gateway has to spare. To judge it by the fetched parts would need the past before the commit, and its late fetches.
- **The script's machines are too small for older sessions.** In runs of 220 s on the third machine, the fleet with no fault fell from 1,400 to 771 after two minutes, when forks get packs of their own. After a wipe it made 794, and 195 and 66 with a cure left out. The members' core was full, a quarter of it with the roll call's marks of that time, and a gateway's collector took a third of its own. The final build has had no such run.
- A commit whose body is read late still fetches all its session's reads, in `Arrival.Hold`. That took 4% of a full gateway.
- The log never filled in these runs, before or after. So nothing but its test shows that the pace helps.
