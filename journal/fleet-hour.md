# Do twelve servers carry the fleet for an hour?

## The question
[Ten runs](twelve-servers.md) of [the workload `fleet`](../workloads/fleet.toml) all ended in a collapse, and none lasted long enough to prune a session. [A full cache](full-caches.md) has been mended since, on one machine, which holds 7% of that load.

**So the question for separate machines is whether twelve servers carry it for an hour, with its own start of 300 s, a wiped gateway, pruned sessions and the leader's power cut.**
The smallest cluster that answers it has those twelve, with eight cores each, and eight such machines for the agents. Unlike the earlier runs, no node is dead or stutters throughout. A short run comes first, to find what would spoil the hour.

These limits were set before the first run.

| what | limit |
|---|---|
| the whole run | 97% of the offered attempts, and no request given up |
| each ten seconds, for the group `agents` | a p99 within 100 ms for reads and 250 ms for commits, and an answer within 4 s |
| a gateway is wiped | it is ready again while the load lasts |
| the leader loses power | accepts stop for at most 0.7 s. Only that second is left out above |
| memory and disk | each node's mean in the last third is at most 5% above that in the middle third, and sessions are pruned |
| the history | no violation, with clocks declared good to 50 ms, and every shard that was written is read back |

## The machines
They were virtual, with 32 GiB each, and every packet went through a tunnel that used their cores. An empty call took 5 ms under load. **Nobody chose them,** and in each run some hosts withheld over half of a machine's cores.
A process may have only 20,000 open files there. So the agents of one machine shared a pool of connections to each node, and **250,000 connections were not tested.**

Three nodes were members, and nine were gateways, in three zones. Each had `--memory 16GiB`. The budgets for sessions, old versions and the record were small, so that all fill within the hour.
For the power cut the leader was first cut off, so that its loss was silent. It then lost what it had not synced, and its notes. [The script](../bench/README.md#the-fleets-hour) has the rest.

On one quiet machine, [`fleet-stays-collapsed`](bugs/fleet-stays-collapsed.md) gave 1,389 to 1,398 accepts a second of 1,400 in three runs of `5a365bd3`, and 61 to 320 in three of release 9.

## The first run
The build was `05431d30`. **The rig was wrong:** it left the leads 40 s for their briefing, and four parts of eight missed their start by under 2 s. Those began six minutes late, with a start of 110 s, so the load was whole for only a minute. No history was checked.

Two gateways and one member lost 55 to 65% of their cores for most of it. That showed two faults.

| when | what happened |
|---|---|
| half load, no fault | The leader's host took over half of its cores for 20 s. A sound gateway, with 6 of 8 cores idle, cut [its window](overload.md#the-work-in-progress) from 33 MB to about 1, and made a fifth of its reads for 12 s. |
| full load, 50 s after a second wipe | The leader lost power, and the starved member took over. A round took 60 to 100 ms. The sound gateways' windows fell to 0.3 to 3 MB, and the cluster made a sixth of its rate, with its gateways' cores 75% idle. The lead moved on after 25 s, as the run ended. |

The ration aims at twice the best time that a request has had. So where the mean is more than that for reasons other than load, each sample cuts the window again. This is read from the code, and no run had the ration off.

The first wiped node, at half load, kept agents off for 163 s, and was ready after 186. The log reached its budget of 1 GiB, and never the 2 GiB at which requests are refused.

## The second run
The build was `03d648bc`, with "Move the lead off a host that withholds its cores", and a line of log for each take-back. It ran for five minutes after the workload's own start of 300 s, **which passed for the first time.**

| | |
|---|---|
| attempts a second | 7,998 of 8,000, and none given up |
| reads, p50 / p99 | 14 / 99 ms |
| commits | 18 / 157 ms |
| windows within the limits | 18 of 30 |
| a gateway is wiped, at 50 s | It took agents after 26 s, and was ready after 28. That window's p99s were 110 and 195 ms. |
| the leader loses power, at 169 s | Accepts stopped for 310 ms. |
| the history | 37 million requests, with the read-back. No wrong accept and no loss, but **two groundless rejections** |

Both of those were [late-ack-takes-back](bugs/late-ack-takes-back.md), which the nodes' logs now show, where earlier runs had only their form.

### The leads that were not followed
These are shares of five gateways' profiles.

| lead | measured | verdict |
|---|---|---|
| `Arrival.Hold` fetches whole views | 0.02% at most | Left. |
| A moved session's first commit | In the ten seconds from 10 s after the wipe, views took 6% and stakes 3%, against 1% before. A gateway went from 1.7 to 2.6 cores. | Left. The cure needs a past that shows late fetches, which is a new way to accept wrongly. |
| The leader keeps a shared pack's hashes for each session | 1.06 GB, or two thirds of its live heap | Left. It is within its budget, and sharing helps only until a session makes a pack of its own. |
| The clients' storm of handshakes | 5 to 7% throughout, and no storm | The swarm was left as it is. |
| `keys.hashes` has no limit | | [Fixed](bugs/cached-keys-grow-for-ever.md). |

**A wrong guess** was that five seconds of busy loops would find the starved machines beforehand. They showed at most 4% stolen, on machines of which one then lost 44%.

## The hour
These were fixed beforehand, in seconds after the start of 300 s. Gateway 7 is wiped at 600. The leader loses power at 1,800, and comes back a minute later.
The build was `ff0503fc`, unchanged.

### The answer
**No, the soak did not pass. The servers never collapsed, and rode out every planned fault. But two of the eight machines for agents did collapse, and the waits and the memory missed their limits.**

| limit | result |
|---|---|
| 97% of the attempts | **missed:** 95.6%. The six other machines for agents made 100% of theirs |
| none given up | **missed:** 484,065 on those two machines, and 4 on the other six |
| the p99s and 4 s, in each ten seconds | kept in each of the first 85 windows, the wipe included. **Missed** in 195 of 360, and by the six machines in 71. Over the hour those had p99s of 99 and 219 ms, and a longest wait of 30 s |
| the wiped gateway | met: it took agents after 34 s, and was ready after 36. Few came back to it: it had a ninth of another gateway's reads |
| accepts stop for at most 0.7 s | met: 240 ms. That window's p99s were 110 and 430 ms, with the second of the cut |
| sessions are pruned | met: they stayed at 1.9 to 2.0 GB on each gateway from about 900 s on, and no agent got 410 |
| level disk | met on eight gateways, at 12.8 GB. **Missed** on the wiped one, at about 6% more. The members' logs went from about 0.4 to 0.5 GB |
| level memory | **missed:** 7 to 19% more on those eight, and 36% or more on the wiped one and the members. No five minutes' mean passed 15.5 GB, of a budget of 17.2 |
| the history | **missed:** no wrong accept, but 182 groundless rejections, and clocks that drifted past their declared 50 ms. [One of eight was not checked](#the-history) |

Gateways' memory was level at 12 GB from 1,200 to 1,800 s, and rose with the second storm, whose agents roamed and abandoned 400,000 sessions. This run cannot tell that from a slow growth.

### What went wrong

| seconds | what happened |
|---|---|
| 850 to 1,173 | **The first storm.** One machine for agents lost 61% of its cores for ten seconds. Its swarm dropped its pools and dialled again, until 130,000 closed connections had taken its ports, and the kernel its cores. That lasted after the host had recovered. |
| | **We intervened twice.** At 1,047 s we set `tcp_tw_reuse` on all eight machines. That swarm then ran out of files, and stayed behind. So we stopped it, and started its agents again over 90 s, from 1,230 s. |
| 1,560 to 1,600 | A gateway lost 30 to 49% of its cores. It cut its window to 3 MB and refused its agents, and then came back by itself. |
| 1,970 to 2,010 | **The leader lost 42% of its cores for 30 s, and kept the lead,** though the other members lost under 4%. Eight gateways cut their windows to under 2 MB, and made a fifth of their reads for 5 s. |
| 2,100 to the end | **The second storm,** on another machine that lost 57%. We saw it 16 minutes late, and left it. The gateways went from 2.7 to 3.8 cores at most, and the six sound machines missed 56 of these 150 windows. In 31 of those a gateway or the leader lost a quarter of its cores. |

The leader logged no attempt to hand over. That build lacks [the fix for a starved leader](bugs/starved-leader-keeps-the-lead.md), and the last changes to the ration.

**The wrong guess** was to leave the swarm as it is, since the second run had no storm. A pool is shared by 31,000 agents only because of the limit on files, and one slow dial closes all its idle connections. Agents with connections of their own would keep them.
Whether the servers keep the waits without such a storm is thus shown for 14 minutes, and not for an hour.

### The history
Each machine for agents read back the shards that it had written, and checked its own history beside the others' excerpts. **The check failed as it was declared, and one history of eight was never checked.**

| check | histories | result |
|---|---|---|
| clocks good to 50 ms, as declared | seven, with 230 million requests and 21 million accepts | No wrong accept. But 467,520 positions that contradict real time, 34 missing commits, 49 incomplete rejections and **182 groundless ones** |
| the same with 100 ms, which we wrote into the files' headers | six of those | Five have no violation. The sixth has only its 8 groundless rejections |

The declaration was false. Afterwards we measured the clocks, from 30 ms behind one machine's to 160 ms ahead. The two that were furthest ahead had all the missing commits and incomplete rejections, and 92% of the contradictions.
The examples that we read were each between two machines, and within that drift. So those three kinds are the rig's. The limit of 100 ms was chosen after the run, from that measurement.

The groundless rejections are not: 174 are on the machine of the first storm. The ten that were printed name a read of version 0, as in [late-ack-takes-back](bugs/late-ack-takes-back.md). This build did not log its take-backs.

These were not finished when the machines had to go back:
- Any check of the second storm's machine, which had run for seven minutes. Its commits of shared shards were in the others' checks.
- The second check of the first storm's machine. The swarm that we stopped there also read nothing back. Its successor read back the notes and hot shards, but not the few documents that its editors had written.

We also checked each history with no excerpts, to be rid of the clocks. **That is no valid check,** since others wrote the hot shards. It found 166,000 versions without an author in each. On one machine it blamed such versions on commits that had got no answer, and so reported 20 stale accepts and 39 double ones. With the excerpts that history shows neither.

### Where the time goes
These are the nodes' own times from 0 to 840 s, with the wipe. *Typical* is the mean of the middle half.

| step, in ms | is | limit | typical read | slowest 1% | typical commit | slowest 1% |
|---|---|---|---|---|---|---|
| poll, tick | waiting for a core, or for other batches | 0 | 0.2 | 1.7 | 1.5 | 4.3 |
| prepare, finish, write | computing, and sending | 0 | 1.1 | 6.5 | 1.1 | 5.3 |
| session, heads, content, fetch, stage, roll call, own round | waiting for a replica, and disk | 0 | 0 | 0.6 | 0.6 | 16.9 |
| link | sending | 2 | 2.6 | 13.3 | 2.9 | 12.4 |
| gather | waiting at the leader | 0 | 1.2 | 1.7 | 1.2 | 2.0 |
| order | disk, and the quorum | 2.7 | 3.9 | 8.7 | 4.1 | 8.8 |
| **in all** | | **4.7** | **8.9** | **32.5** | **11.4** | **49.7** |

**The limit** is two round trips of 2 ms, which is the least on this network, and the quickest node's sync of 0.7 ms. A typical read is at 1.9 times that, and a commit at 2.4. Over the whole hour the slowest 1% took 440 and 707 ms.

| of the servers | median | 90% | last |
|---|---|---|---|
| a read's p50 and p99 | 9.0, 25 | 9.9, 36 | 9.9, 36 |
| a commit's | 11, 40 | 12, 52 | 12, 52 |
| computing, % | 17 | 22 | 24 |
| in the kernel, with the tunnel | 18 | 21 | 24 |
| on disk | 1.0 | 2.6 | 3.2 |
| stolen | 6 | 13 | 21 |
| idle | 56 | 68 | 80 |
| MB/s sent | 113 | 116 | 117 |

The last node's slowest 1% spent 12 ms more on the link than the median node's. An attempt took 2.5 ms of the nodes' CPU, and 4.5 messages and 21 KB between them.

### Are the machines too small?
**Not while they get their cores:** every server was at least 44% idle in that time. A gateway used 1.9 cores of 8, 12 to 15.5 GB of memory and 13 GB of disk. Eight cores are too few when a host takes 30 to 60% of them. Larger machines were not to be had.

## What to try next
1. Let a failed dial cost the swarm only that connection, bound its dials, and have another check that the swarm is as strict as before. Or use machines that allow each agent a connection.
2. Run it with the fix for a starved leader, and keep the ration from cutting below the rate that a gateway has just carried.
3. Measure the clocks during a run. They drift apart by up to 190 ms in an hour.
