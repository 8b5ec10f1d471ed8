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
