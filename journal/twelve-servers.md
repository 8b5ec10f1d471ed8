# Do twelve servers keep a large fleet's waits for an hour?

## The question
[The workload `fleet`](../workloads/fleet.toml) has 250,000 agents with about 1,000 reads each, who make 8,000 attempts a second over TLS. One machine holds 7% of it, since the sessions, the connections and the swarm share its memory and cores.
No soak has ever passed there, and each shared one disk with other work.

**So the question for separate machines is: do twelve servers with their own disks keep that load within its waits for an hour, with level memory and disk, through a wiped node and the leader's loss of power?**
The smallest cluster that answers it has those twelve, in three zones 2 ms apart, and eight machines for the agents, which also check the histories.

These limits were set before the first run. One node is dead and another stutters throughout: it is stopped for 100 ms of every 300.

| what | limit |
|---|---|
| each ten seconds, for the group `agents` on the other nodes | 97% of the offered attempts, and a p99 within 100 ms for reads and 250 ms for commits |
| the leader loses power | accepts stop for at most 0.7 s. Only that second is left out above |
| any request | an answer within 4 s, and none given up |
| a node is wiped | it is ready again while the load lasts |
| memory and disk | the mean of the last third is at most 5% above that of the middle third, and sessions are pruned |
| the history | no violation, with clocks declared good to 50 ms |

Agents take 1 GB/s, and [such machines' links](few-servers.md#why) have carried 65 to 201 MB/s each. So plain downloads are timed first.
If the slowest gateway carries less than one and a half times its share, the hour uses documents of 2 to 4 KB, and says nothing about links.

## The machines
The members had 4 cores and 16 GiB, the gateways 8 and 32, and the agents' machines 4 and 16. They were virtual, and their hosts took up to two cores from each. Round trips were 1 to 5 ms between any two, in one zone or not.
Plain downloads from seven gateways at once ran at 440 to 750 MB/s each, so the documents had their full size.

A process there may have only 20,000 open files, and that limit could not be raised. So the agents of one machine shared a pool of connections to each node. **250,000 connections were not tested.**

## The first run: a collapse
The build was "Keep the witness within its size". It had passed at 7% of the size on one machine. The agents start over 300 s, which makes 1,000 forks a second.

| seconds | what happened |
|---|---|
| to 190 | 5,400 attempts a second were reached. An attempt took 74 KB between nodes, most of it for forks, and the leader sent 107 MB/s. |
| 195 to 205 | The replicas fell behind the log, and nothing slowed the forks. Gateways stopped being ready, so their agents went to the three members. |
| from 225 | The members spent half of their CPU on TLS handshakes, and there was an election every 5 to 10 s. |
| from 245 | Fewer than 30 attempts a second were made. Each agent that gave up began a new session, so the cluster refused 650 forks for each attempt. |
| 420 | We stopped the agents, and the cluster was well within 20 s. |

A commit whose session was in no cache asked for each of its 1,000 heads on a goroutine of its own. One member had 37,000 of those waiting for one lock.
`/metrics` also failed on any node that had both led and followed, since two kinds of message had one name.

**The wrong guess** was that a run at 7% with the same share of forks would show this. It has the same costs for each attempt, but 7% of the log's bytes, and the log is what all nodes share.

## The second run: the log again
To see the steady state, the agents were started over 900 s, on the same machines and the build "Explain an edit that does not fit eight times as fast". It collapsed in the same way at 4,400 attempts a second, after 540 s.

So the forks were not the cause. At 4,000 attempts a second they made 2.3 KB of each attempt's 13.8 in the log.
That figure had been about 9 KB, and began to rise when the record of commits reached its budget of 512 MiB. The machines were then given back.

**The cause** was a spiral. A commit logged its reads as a difference from a whole set, but only while that set was among the newest in the record. A full record made every set too old within one think, so each commit logged its whole set, which filled the record faster.
The leader also had room for the hashes of only 13,000 long sessions, so the others sent theirs with each commit. And a replica that had fallen behind [could not catch up](catching-up.md) at that rate.

## The third run
Those causes have been mended, and admission now slows forks while replicas lag. **Does the first run's collapse come back, and if not, are the limits kept?** The machines and the limits are the same.
This run lasts 35 minutes after the usual warm-up, with a record of 2 GiB. A node is wiped after 12 minutes, and the leader loses power after 24.

**It came back, later and less deep.** The build was "Record the last run of twelve nodes". The run never got past its warm-up, so no node was wiped and no power was cut.

| | first run | third run | fourth run |
|---|---|---|---|
| the agents start over | 300 s | 300 s | 720 s |
| KB between nodes for each attempt, before the collapse | 74 | 46 | not taken |
| attempts a second that were reached | 5,400 | 6,700 | 5,700 |
| what began it | replicas fell behind | three hand-overs of the lead in 8 s | two in 4 s |
| attempts a second afterwards | under 30 | 500 to 1,300 | about 600 |

The fourth run used the same build and machines, to see the steady state without so many forks. It rode out one hand-over, at 417 s. The machines were given back when it collapsed.

## The answer after four runs
**No. Twelve servers did not reach 8,000 attempts a second in any of four runs**, so none of the limits was met, and no history was checked. [The bug](bugs/fleet-collapses.md) is open.

Until the collapse neither cores nor links were full. A gateway used 2 to 3 of its 8 cores and sent 130 MB/s, and the leader 1.2 of its 4 and 67 MB/s.

### What was seen, and what to try
The causes in this table are inferred from samples ten seconds apart.

| seen | likely cause | to try |
|---|---|---|
| A leader with most of its cores idle is found slow, and so is each heir. | The rule takes it that no load causes loss. But the leader sends most, and these links lose packets when they are busy. Its heap is also four times a follower's. | Log which score made a node slow. Hand over only if the fault was there without the lead. |
| Just after a hand-over, a gateway submits more bytes for fewer attempts. | A new leader has no hashes of packs, so every commit sends its own and takes a second round. | Let followers keep the hashes, or check against a replica until the leader has them. |
| In the fourth run some agents were on the members 25 s before the hand-overs. | They had been moved off their gateways, for a reason that is not known. A session that moves is in no cache. | Sample `/routez` each second. |
| In the collapse a gateway uses 5 to 6 cores, and views are a third of all bytes. A third of its heap is sessions' records. | Agents that get 429 or 503 try another node, which fetches their 27 KB before it can refuse or serve them. | Admit a request by the session that it would have to fetch. |
| An agent that gives up forks a new session, and forks outnumber commits by 15 to 1. | That is the workload, and real launchers do the same. | Make a fork cheap: name the parent's reads in the log, and do not copy them. |

**The wrong guess** after the second run was that the log's bytes were the only limit. They were the first.

## The fifth run
The causes above were inferred, and the samples were too coarse to prove them. **Which score makes the leader slow, and what moves agents off their gateways?** No link on one machine shows that.
This run has the same machines and limits, a node that logs both reasons, a sample of `/routez` each second, and profiles from before and during the collapse.

The same machines first run the customer's `peak`, to show where its time goes when each node has its own disk and link.

**It collapsed again, at 5,000 attempts a second, and a sixth run on the same machines did so at 4,300.** This time the logs and profiles say why.

| the guess | what was so |
|---|---|
| The leader's link loses packets. | **Wrong.** Under 0.1% were resent until the collapse. |
| | The leader was named slow for *stops*. Its ordering goroutine ran steps of 20 ms back to back, and the ticks that it missed were taken for a stopped process. |
| A new leader is cold. | Right. Its machine went from 1.3 to 2.9 busy cores, and it was named slow after 3.6 s. A pack's check also cost a search for each write since the gateway's own check, so delay bred delay. |
| Agents are moved off their gateways for no known reason. | Requests queued at 1,300 a second on each gateway, and each took a connection. At the limit of 20,000 files `/routez` failed, agents moved, and handshakes then filled all cores for good. |

Before the collapse a gateway already spent 5 ms on each attempt, of which forks took a third.

The `peak` kept its limits on those machines: 8,005 attempts a second, with reads at 18 / 44 ms and commits at 23 / 123 (p50 / p99). At twice the load they made 14,500, and a closed loop made 19,000.
The three histories have 15 million reads. They show no wrong accept, and one [needless rejection](bugs/late-ack-takes-back.md) that the checker does not excuse, in the closed loop.

## The seventh run
The leader's long steps no longer count as stops, a new leader gets its hashes unasked, a fork's copies are a pack from the start, and admission shrinks its window for late requests.
**Does the fleet now get through its warm-up, and what do a wipe and a power cut then cost?** The limits are the same. The gateways' data is on their larger disks, since two of them hold 128 partitions each while a third node of their zone is dead.

**It got further, to 6,400 attempts a second beside 980 forks, and then collapsed from the gateways.** The leader stayed.
One host took a third of its gateway's cores. Admission there took the late requests for overload, and cut its window from 33 MB to 0.26, where a sound gateway needs 2 to 5 in progress.
Requests queued, each on a connection of its own, and the refused agents moved on to the next gateway, where their sessions were in no cache. A minute later the cluster made 110 attempts a second.

**So the cure for one collapse began the next.** It had been tried only on one machine, whose links were slow and whose cores were its own. [The window](coming-back.md) now takes back a cut that does not make requests quicker.

## The eighth run: 8,000 a second
The same machines ran "Compress long sessions, and keep their summaries in memory", which still had that window. **The agents started over 660 s**, which halves the forks of the warm-up.

| | |
|---|---|
| attempts a second, for the 90 s before the cut | 7,990 of 8,000, and none given up |
| reads, p50 / p99 | 32 / **389** ms |
| commits | 99 / **614** ms |
| the leader loses power | a new one leads after about 0.15 s, and the rate holds for 5 s |
| then | **a collapse within 70 s**, which did not end |

The tail came with each of a gateway's collections, every 17 s. The collector's idle workers made the cores look full, so the window fell below the usual work in progress.
After the cut, the new leader took in twice the bytes, rounds slowed, and the windows fell again. Twenty seconds later a busy gateway became the lost member's stand-in. Members take no agents, so it sent its 35,000 to the six others, and that was the end.

In both collapses the last stage was held by the agents. Once one dial takes 2 s, the swarm drops its pool for that node, and its machine's four cores then fill with handshakes. The pool is there only because of the limit on files. We left the swarm as it is.

## The ninth run
The window and the stand-in have been mended, collections no longer count as load, and forks of one parent share their copies. **Are the waits kept now, and does the cluster ride out a wipe and a power cut?**
The limits are the same. All twenty machines have eight cores, the nodes have 16 GiB, and the agents start over 600 s. The run was to last 36 minutes, and not an hour.

**It carried the load for eight minutes, missed the waits in most of those windows, and then collapsed before either fault.** The build was "Let a stand-in for a lost member keep its agents and partitions", or just before it.

| the first 490 s | |
|---|---|
| attempts a second | 7,900 to 8,090 in every window, and none given up |
| windows within both limits | 15 of 49 |
| the p99 of reads in a window | 44 to 1,900 ms |
| of commits | 139 to 763 ms |
| in the first 127 s, the four best gateways | 40 to 44 ms for reads, and 139 for commits |
| the worst, whose host took 15% | 307 and 484 |

At 490 s all seven gateways' CPU for an attempt rose by half at once, and their links began to resend. Two minutes later the cluster made under 1,000 attempts a second, and it stayed there.
Within seconds of that start we had begun to seed 60 GB into [120 other servers](a-million-sessions.md#the-fourth-run) of the same pool, to save time. **That was a mistake:** it is the likely trigger, and now we cannot tell.
The record had been at its budget for minutes, and no session had been pruned. Whatever the trigger, a slowdown of that size should not have ended in a collapse.

The history has 56 million reads and 6.1 million accepts, the collapse included, and no read-back. **It shows no wrong accept and no other violation, but for 50 rejections that the checker calls groundless.**
The 26 that it printed are all from the collapse, and name a read of version 0, as in [late-ack-takes-back](bugs/late-ack-takes-back.md).

## The tenth run
**With no other load in the pool, does the fleet ride out the leader's power cut, and a wipe?** The machines, limits and start are those of the ninth run. The build is "Say how a fork's limit is counted, and ask what 120 servers hold". The run lasts 13 minutes.

**It rode out the power cut, and collapsed after the wipe.**

| seconds | what happened |
|---|---|
| to 110 | 7,997 attempts a second. Reads took 20 / **139** ms and commits 88 / **389** (p50 / p99). Two gateways of seven kept both limits, and one window of eleven. |
| 114 | The leader lost power. Accepts stopped for 130 ms, and that window's p99s were 202 and 545 ms. |
| 134 to 240 | One of the two slowest gateways was the stand-in member for 54 s, and could not carry both jobs. The rate stayed above 7,500, but the p99 was up to 29 s, and 10,191 requests were given up, all but 13 of them there. |
| 240 to 320 | The old leader had its seat again since second 186, and **the cluster had come back by itself.** |
| 327 | A gateway was wiped, and started again. Its `/routez` passed after 1.3 s, so it took agents while it had no partition and no cache. |
| 395 | Replicas had fallen so far behind that the log was full. **Accepts stopped for 14.6 s.** |
| from 460 | Under 1,500 attempts a second, until we stopped the agents at 630. The wiped node passed `/readyz` after about 260 s. |

The returned leader had also been given 64 partitions, and kept them, though it was a member again.

The history has 47 million reads and 5.0 million accepts, and no read-back. It shows no wrong accept and no other violation, but for 21 rejections that the checker calls groundless. All name a read of version 0.

## The answer after ten runs
[A later entry](fleet-hour.md) has release 10's hour.

**Twelve servers with eight cores carry the fleet's 8,000 attempts a second, if its agents start over ten minutes. They miss the waits, and have too little to spare for a wipe.**

| limit | result |
|---|---|
| 97% of the attempts | met until a further fault |
| p99s of 100 and 250 ms | **missed** in 34 of 49 windows, and in 10 of 11 |
| accepts stop for at most 0.7 s at the leader's loss | met: 130 ms |
| an answer within 4 s, and none given up | **missed** after each fault |
| a wiped node is ready again under load | **missed:** the load had collapsed by then |
| level memory and disk for an hour | **not run.** No run was long enough to prune |
| no violation | no wrong accept in 11 million, but **71 groundless rejections** |

The workload's own start, over 300 s, was last tried in the seventh run, and failed.

What stands in the way is CPU. A gateway's machine is 45 to 70% busy at this rate, with 2.7 to 2.9 ms of Readgate for each attempt, and a session that moves costs several times that. So six gateways cannot take a seventh's agents at once.
These are next to try: keep agents off a wiped node until it has its partitions; pace a rebuild by the replicas' lag; choose the least loaded stand-in; and make a moved session as cheap as a fork now is.
