# Does the rate grow with the servers?

## The question

From 60 servers to 99 the rate [rose by 6%](scale.md#up-to-99-servers), since the leader's link was full. [Groups](groups.md) take the payloads off that link.
They have passed with 42 processes on one machine, but 32 cores cannot make a fifth of the load that they are for, and loopback has no link to fill.
**So the question for separate machines is: do at most 120 four-core servers carry a million live sessions at 80,000 attempts a second?**
About 30 servers come first, with groups and without, to find the first bottlenecks cheaply. Then come 60, and 120.

The limits were set before the first run.

| what | limit |
|---|---|
| the rate | 80,000 attempts a second for at least 30 s, with no election and no request given up |
| live sessions | a million agents, each with its own connection and session, and with reads that count while it thinks |
| the leader's link | under half of 130 MB/s, each way |
| the history | no violation, with clocks declared good to 15 ms |
| the leader loses power at 56,000 attempts a second | accepts stop for at most 0.7 s, and the p99 of the next ten seconds is within 100 ms for reads and 250 ms for commits |

The first run of a million agents on 120 servers collapsed. **So the next question is whether they carry it once [the causes](#the-collapse) are mended.** The limits are the same.

## The answer

**The rate grows with the servers, but a million sessions at 80,000 were missed.** 120 servers made 85,600 attempts a second for 70,000 agents. For a million they held 59,000 within the waits, passed 74,000, and gave way at about 80,000.

| target | result |
|---|---|
| 80,000 a second for a million sessions | **missed.** About 78,000 for 25 s, at a p99 of up to 2.5 s, and then 68,000 with refusals |
| the leader's link under half full | **met** wherever the load was carried: 46 MB/s in and 24 out at 85,600. In overload it took in 65 |
| a checked history | no wrong accept in 494 million requests on 30 to 120 servers. **One rejection was called groundless**, and two more runs [could not be judged](#the-checks) |
| accepts stop for at most 0.7 s | **met:** 260 and 190 ms |
| then within 100 and 250 ms | **missed:** 678 and 794 ms, and in the second run 1,355 and 614 |

The million agents rest between tasks, and think for 0.5 s. So at any moment only some 60,000 have reads that count, which is less than the limits ask.
A million that all think at once were run only at 48,000 a second, since 70% of their commits are then rejected. The customer's share of conflicts would take far more shards than the machines' disks held.

Every figure is from one short run. Hosts took up to 2.3 of a machine's four cores, and links ran at 33 to 286 MB/s. The machines with the best links were made members and holders.
In the runs with a million, one to three of the worst gateways got no agents. Waits are p50 / p99 in ms.

## 30 servers

The build was `dee8a9ab`, with timers on each step and constants that could change within a run. There were a million shards.

| 20,000 agents of `closed` | attempts/s | reads | commits | the leader's MB/s in / out | the relay's |
|---|---|---|---|---|---|
| one group, 23 gateways | 25,929 | 29 / 74 | 33 / 90 | 13 / 7 | 53 / 149 |
| no group, the same gateways | 26,852 | 25 / 99 | 29 / 112 | 50 / 70 | |

So groups gain nothing at this size, and the relay's link was the fullest of all. It sent each bundle twice, and also much of the feed, since the subscribers of any slow holder moved to it.
230,000 agents then made about 19,000 attempts a second, while each of these was tried for 10 s.

| trial | a round's mean, ms | read p99 |
|---|---|---|
| nothing, twice | 17.6, 15.6 | 614, 69 |
| a tick of 6 ms | 16.5 | 283 |
| 6 bundles being stored, and 16 parcels | 18.0 | 112 |
| the feed pushed every 20 ms | 19.9 | 191 |
| no feed from the relay | 16.3 | 180 |
| all four, twice | 13.9, 18.8 | 88, 107 |

The waits follow whichever machine was short of cores, and say nothing of the trials. The counts do: with all four the relay sent 78 MB/s where it had sent 113, and pushes fell from 0.50 an attempt to 0.16.
**We wrongly took the third row to mean that the relay's bounds were wide enough.**

| change, up to `4a2c17ca` | by itself |
|---|---|
| The relay is the last source of the feed | On 120 servers a relay sent 4.5 KB an attempt, against 5.7 here |
| A node that follows groups is pushed to every 7 to 10 ms | Not timed alone. By arithmetic it saves over half of the pushes with four groups |
| A relay's gateways are asked for a longer tick, like the leader's | Not timed. It matters only at light loads, where a relay got 15,000 packets a second for a few thousand attempts |
| Every slow replica is asked last, not just the latest | **Not shown.** On 120 servers, as caches warmed, the read p99 was 121 with it, 95 without, and 83 with it |
| A long list of hot shards is sent at most once a second | It took 3.4 MB/s of the leader's link here, and by arithmetic up to 60 on 120. There it then took 1.5 at most |

A first run of 250,000 long thinkers was lost to the agents' machines. Each used three gateways, a fetch after a rejection closes its connection, and they ran out of ports. Later runs spread each machine's agents over all gateways.

## 60 servers

This ran last, at `dadfb117`, with 42,000 agents of `closed` on 51 gateways and two million shards. Groups were turned off and on again under load, and no request failed.

| seconds | groups | attempts/s | reads | commits | the leader's MB/s in / out |
|---|---|---|---|---|---|
| 10 to 35 | 2 | 47,144 | 41 / 119 | 45 / 131 | |
| 40 to 55 | 2 | 49,875 | 36 / 92 | 41 / 107 | 25 / 14 |
| 60 to 75 | 0 | 46,899 | 44 / 92 | 50 / 114 | 88 / 125 |
| 85 to 100 | 2 | 52,298 | 31 / 88 | 36 / 101 | 27 / 15 |

So groups lose 29% on [8 servers](few-servers.md) and 3% on 30, gain 9% on 60, and double the rate on 120. That bears out `auto`, which begins at 40 nodes. It now gives a group for each 30 nodes, where it gave one for each 35.

## 120 servers

There were four groups and four million shards, on two sets of machines.

| set, build | agents | attempts/s | accepts/s | reads | commits |
|---|---|---|---|---|---|
| 1, `4a2c17ca` with timers | 70,000, from 10 to 20 s | 68,841 | 57,985 | 56 / 150 | 53 / 142 |
| | from 40 to 50 s | **85,603** | 70,538 | 33 / 83 | 36 / 86 |
| | a million, who start within 13 s and offer 85,000 | 25,887 | 22,426 | 326 / 22,108 | 51 / 23,461 |
| 2, the same | 70,000, from 35 to 50 s | 79,731 | 67,883 | 39 / 126 | 41 / 126 |
| 2, `16d38a39` | 70,000, from 35 s after all were killed | 72,828 | 60,954 | 49 / 147 | 47 / 139 |
| | a million, who start within 38 s and offer 59,000 | 59,406 | 52,950 | 29 / 92 | 32 / 94 |
| | the 10 s after the leader's power cut | 52,515 | 42,178 | 110 / 678 | 123 / 794 |
| | the next 10 s | 47,805 | 38,443 | 367 / 1,467 | 413 / 1,526 |
| | a million, who start within 56 s and offer 82,000 | 55,738 | 39,132 | 524 / 8,214 | 413 / 1,277 |
| | 70,000, just after that | 68,811 | 58,278 | 56 / 153 | 62 / 176 |
| | the same, **with no groups** | 32,166 | 27,540 | 114 / 1,090 | 233 / 1,156 |
| | 41,000 | 45,377 | 41,722 | 42 / 123 | 47 / 145 |
| | the 10 s after a gateway's power cut | 47,454 | 42,261 | 39 / 92 | 43 / 101 |
| | the 10 s after a relay's | 46,003 | 41,404 | 43 / 101 | 47 / 112 |
| | 10 s of the rebuild | 49,346 | 45,106 | 35 / 88 | 40 / 99 |
| 2, `dadfb117` | 80,000, from 60 s after all were killed | 78,605 | 65,977 | 54 / 173 | 57 / 166 |
| | a million, as above, from 40 to 50 s | 74,199 | 62,121 | 50 / 332 | 54 / 262 |
| | from 60 to 95 s, when they offer 82,000 | 67,900 | 44,203 | 332 / 3,369 | 257 / 1,007 |
| | a million who offer 59,000, with two gateways overloaded | 58,544 | 51,984 | 31 / 894 | 35 / 503 |
| | the 10 s after the leader's power cut | 58,058 | 50,574 | 62 / 1,355 | 64 / 614 |
| | the next 10 s | 60,070 | 51,924 | 54 / 1,526 | 56 / 332 |
| | a million who all think for 20 s | 48,336 | 14,245 | 72 / 252 | 72 / 247 |

The first two builds were made before their changes were rebased, on `026db7d7` and `17c0dad2`, so they lack a few other commits that those hashes have.

### The collapse

With a million new agents the rate fell to 25,000 and stayed there. [The bug's record](bugs/lagging-replicas-never-catch-up.md) has the causes. `16d38a39` mends them, and was timed only as a whole:
in overload the cluster then kept 56,000, and failed calls between nodes fell from 16 or more an attempt to 0.01.
The later runs also let their agents start more slowly, so **the sudden start was not tried again**. It is costly: a new session's first read makes a call of its own, to learn what it would replace.

### The relay's bound on claims

After that, requests spent 200 to 400 ms in their rounds, while the ordering goroutine was half idle. Each relay sent 8 to 10 MB/s of claims. That is its bound of 400 KiB, divided by the 50 ms or so that a busy round takes.
So a round that slowed down lowered the rate, and the queue grew for good. `dadfb117` allows 2 MiB and 16 parcels.
Overload then left 67,900 a second where it had left 55,700, though another machine led. After the leader's loss the rate held, where it had kept falling.

### What is left

- **Turns fill the leader.** When waits grow, agents lose three times in a row on shards that they only read. Those become hot, and then every read of them is a call to the leader, past the relays.
  That made 1.0 to 1.4 calls an attempt, and 22,000 to 28,000 packets a second into its machine. Reviewing the queues took a quarter of a core. The keeper of turns should be another node.
- **A new leader does not know which sessions are empty.** Each agent's next task then makes a call to its replica, and copies of sessions are fetched again: 0.7 to 1.0 and 0.3 to 0.5 calls an attempt, for over 20 s.
  Followers could take that from the claims.
- **One slow gateway sets the p99.** A hundredth of the agents are on it, and `/routez` does not say that it is overloaded.
- **Relays' shares are uneven**, 18 to 30 gateways, since nodes without agents count in the line.
- **A stand-in for a lost member may be the worst machine.** One took its vote while it was a busy gateway, and the leader stepped down 0.3 s later; see [KB24](bugs/KB24.md).

### The checks

Each run's histories were copied to one machine of the cluster and checked there, in about 80 s for 50 million requests. No run read its shards back.
One had [a rejection that the checker calls groundless](bugs/late-ack-takes-back.md).

The collapsed run overlapped the next by about 20 s, since its agents were still retrying. Checked apart, they had 9 and 265 reads of versions that no commit of their own had made.
The ten that were printed all fall in the first seconds of the overlap, as the other run's commits would. But the machines were gone before we saw that, so **those two histories were never checked as one**.
