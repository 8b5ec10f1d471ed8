# Where the time goes

**Requests mostly wait for other machines, and the machines are a third to a half idle.** A read is near the limit that its round trips set. A commit is too, unless it needs every node's word: it then takes three times as long.

The main job has a timetable, so it has no end to hurry to. Its time is that of its requests, and the CPU that they take.

## How it is measured
Each node divides every request's time among [steps](../docs/operating.md#a-slow-request), and counts one in eight by how long it took. [`bench/where`](../bench/README.md#where-the-time-goes) samples that and `/proc`.
A *typical* request is the mean of the middle half. Times are from a request's first byte at the node to its answer's last, in ms. Agents see their own link and queue too.

| option | verdict |
|---|---|
| A histogram for each step. | The steps' p99s belong to different requests, and add up to nothing. |
| A scratch build that logs each round, as in [waits](waits.md). | It needs one clock, and cannot run on separate machines. |
| **Each step's sum, by the class of its request's whole time.** | A column adds up, and the slowest 1% have steps of their own. |

We had thought that the leader's times would add bytes to every round. Its verdicts carry them already, for [dating](dating.md). The whole takes 0.15 to 0.4% of three nodes' profiles.
The feed is no step, since no usual request waits for it. It shows as a replica's lag, and within `session`, `heads` and `fetch`.

## The peak, on one machine
That is 8,000 attempts and 60,000 reads a second, on three nodes that share eleven cores and a disk. The build is "Divide each request's time among its steps".
Of three runs of 20 s this is the best. Other work filled the host's other cores and used the disk. No history had a violation.

| step | is | limit | typical read | slowest 1% | typical commit | slowest 1% |
|---|---|---|---|---|---|---|
| poll, tick | waiting for the tick | 0 | 0.17 | 0.48 | 1.03 | 2.2 |
| prepare, session, content | computing | 0.02 | 0.16 | 0.42 | 0.49 | 0.78 |
| roll call | waiting for other nodes | 0 | | | 0 | 0.32 |
| stage | disk | 0 | | | 0.08 | 3.9 |
| link | sending | 0.09 | 0.31 | 1.7 | 0.33 | 1.6 |
| gather | waiting at the leader | 0 | 0.43 | 1.9 | 0.48 | 1.4 |
| order | a sync, and the quorum | 0.45 | 1.19 | 4.1 | 1.25 | 3.4 |
| finish | waiting for a core, and the batch's other answers | 0 | 0.68 | 2.4 | 0.55 | 1.8 |
| write | sending | 0.03 | 0.02 | 0.02 | 0.03 | 0.04 |
| **in all** | | **0.6** | **3.0** | **10.9** | **4.2** | **15.4** |
| the other two runs | | | 6.8, 12.5 | 125, 400 | 8.5, 30 | 220, 237 |

The cores computed for 33% of the time, were in the kernel for 23%, waited for the disk for 7% and were idle for 37%. The three nodes' medians were within 0.2 ms for reads.
In the worse runs the host took 8% of the cores' time, and a sync took 1.5 and 2.7 ms, against 0.65. `order` grew most.

**The limit.** One request needs a sync of 0.36 ms, and four messages of 45 µs with their wake-ups. So a read is at five times the limit for a request that shares nothing.
But 68,000 requests a second cannot each have a sync. With rounds that follow each other, one waits half a round and works through half a batch twice, which is [1.5 ms](waits.md#one-reads-timeline). A read is at twice that.
An attempt took 816 µs of CPU, and 9 KB of the disk. [The hardware's limit](rounds.md) is about 200 µs, which a flat prototype takes that is nearly all sockets and syncs. So CPU is at four times its limit.

## The peak, on twelve servers
Nine gateways and three members are in three zones, with TLS. This is 46 s of one run of the same build. An empty call took 4.3 ms, and a sync 1.7.

| step | limit | typical read | slowest 1% | typical commit | slowest 1% | typical commit at twice the peak |
|---|---|---|---|---|---|---|
| poll, tick | 0 | 0.26 | 1.4 | 1.2 | 2.7 | 2.4 |
| prepare | 0 | 0.24 | 1.0 | 0.46 | 0.48 | 0.17 |
| session, heads, content, fetch | 0 | 0.08 | 2.0 | 0.74 | 6.3 | 1.2 |
| roll call | 0 | | | 0.94 | **44** | **45** |
| stage | 0 | | | 0.81 | 2.8 | 1.2 |
| link | 3.5 | 3.9 | 12 | 4.6 | 8.6 | 7.5 |
| gather | 0 | 1.4 | 2.5 | 1.6 | 1.8 | 1.9 |
| order | 4.3 | 5.0 | 9.5 | 5.4 | 6.6 | 8.5 |
| finish, write | 0 | 0.80 | 3.5 | 0.87 | 1.8 | 1.7 |
| **in all** | **7.8** | **11.7** | **32** | **16.6** | **75** | **69** |

**The limit** is two round trips and a sync, each at the quickest machine's mean: 3.5, 3.4 and 0.84 ms. A read is at 1.5 times that, and a commit at 2.1.

| of the nine gateways | the median | the last, which is also the 90% |
|---|---|---|
| a read's p50 and p99 | 10.7, 26 | 16, 36 |
| a commit's | 13.9, 59 | 26, 85 |
| the node's cores | 1.4 | 2.0 |
| computing, kernel, disk, stolen and idle, % of the machine | 15, 25, 3, 1, 55 | 12% stolen |
| MB/s sent | 117 | 121 |

**The last was a slower machine.** It had the same share of the work. Its host withheld 12% of its time, its calls took 7.7 ms, and its syncs 4.8.
The kernel's share includes a tunnel, which carries all packets between these machines.

**The commits' tail is the roll call.** The timetable fixes when a commit is due, so slow reads use up the time for thinking. A commit within 70 ms of its session's last read needs [a canvass](canvass.md), which waits for the slowest of twelve nodes.
At the peak 21% did, and at twice the peak 99%.

With 20,000 agents that wait for each answer, the servers made about 14,000 attempts a second by their own count, and their machines were 68 to 78% busy. A node took 2.7 to 3.8 cores of eight, and the tunnel most of the rest.
Calls then took 18 to 31 ms, at up to 280 MB/s. So the tunnel is the queue.

## A fleet, on twelve servers
This is `fleet`, with one node dead and one stuttering, on the same build. It [collapsed](twelve-servers.md) before it reached its rate. These are the last 30 s before that.

| step | limit | typical read | typical commit |
|---|---|---|---|
| poll, tick, prepare | 0 | 0.89 | 2.0 |
| session, heads, content, stage | 0 | 0.01 | 3.0 |
| roll call | 7 | | **40** |
| link | 3.5 | 6.8 | 8.9 |
| gather | 0 | 1.9 | 3.1 |
| order | 4.3 | 10.7 | 16.5 |
| finish, write | 0 | 2.0 | 1.7 |
| **in all** | **7.8, and 15** | **22** | **76** |

The slowest 1% waited for seconds, probably for their turns on hot shards: that build had no step for it. The median machine was 46% idle, and the busiest 29%. An attempt took 6.3 ms of CPU, 68 KB between nodes and 49 KB of disk, forks included.

### At the full rate
A later build, with a slower ramp, held 8,000 attempts a second. This is 50 s of that. The tail's columns are whole classes, and leave out the wait for a turn, which is up to 3.6 s for 7% of commits by design.

| step | limit | typical read | reads of 256 to 362 ms | typical commit | commits of 256 to 362 ms |
|---|---|---|---|---|---|
| poll, tick, prepare | 0 | 1.0 | | 3.1 | |
| admission | 0 | 0 | **179** | 0.1 | 28 |
| session, heads, content, stage | 0 | 0 | | 2.9 | 29 |
| roll call | 7 | | | **60** | **137** |
| link | 3.5 | 7.5 | 28 | 9.9 | 31 |
| gather | 0 | 2.1 | | 2.4 | |
| order | 4.3 | 6.9 | 25 | 8.9 | 21 |
| finish, write | 0 | 2.1 | 51 | 2.4 | |
| **in all** | **7.8, and 15** | **20** | | **90** | |

The seven gateways' median reads took 13.5 to 29 ms, and their machines were 24 to 56% idle. The last three had the same work as the others, but needed 3.5 to 4 cores for it against 2.3 to 3.1, and lost 3 to 8% to their hosts. Their calls took 16 to 20 ms, against 7 to 11.
An attempt took 3.2 ms of CPU, 20 KB between nodes and 27 KB of disk.

### After admission and forks were mended
This is 140 s of [the ninth run](twelve-servers.md#the-ninth-run), at 8,000 attempts a second on other machines. Turns are left out.

| step | limit | typical read | slowest 1% | typical commit | slowest 1% |
|---|---|---|---|---|---|
| poll, tick, prepare | 0 | 1.3 | 11 | 2.8 | 28 |
| admission | 0 | 0 | 0 | 0 | 0 |
| session, heads, content, stage, fetch | 0 | 0 | 0.7 | 1.8 | 42 |
| roll call | 7 | | | **38** | **112** |
| link | 3.5 | 3.9 | **64** | 5.4 | 55 |
| gather | 0 | 1.5 | 1.4 | 1.6 | 1.3 |
| order | 4.3 | 5.3 | 6.6 | 7.2 | 7.1 |
| finish, write | 0 | 1.1 | 58 | 1.1 | 14 |
| **in all** | **7.8, and 15** | **13** | **142** | **58** | **259** |

| of the seven gateways | the median | the last, which is also the 90% |
|---|---|---|
| a read's p50 and p99 | 13, 31 | 21, 209 |
| a commit's | 54, 145 | 78, 327 |
| computing, kernel, disk, stolen and idle, % of the machine | 26, 24, 1, 0.5, 46 | 15% stolen |
| an empty call, ms | 7.4 | 19 |

A read is now at 1.7 times the limit, and a commit at 3.9. **The tail is one slower machine,** which had the same work as the others. An attempt took 2.7 ms of CPU, 19 KB between nodes and 27 KB of disk.

## A million agents, on 120 servers
These are 11 s of the ramp, at about 17,000 attempts a second, before the cluster collapsed.

| step | typical read | slowest 1% | typical commit | slowest 1% |
|---|---|---|---|---|
| poll, tick, prepare | 1.1 | 32 | 2.5 | 42 |
| admission | 0.1 | **718** | 0 | 4 |
| session, heads, content, stage, fetch | 1.6 | 20 | 5.2 | 100 |
| roll call | | | **93** | **436** |
| link, with the group's bundle | 21 | 26 | 22 | 39 |
| gather | 8.6 | 6.7 | 9.0 | 9.0 |
| order | 9.4 | 7.7 | 9.4 | 11 |
| finish, write | 1.6 | 49 | 1.9 | 38 |
| **in all** | **44** | **859** | **143** | **679** |

| of 116 machines | median | 90% | last |
|---|---|---|---|
| a read's p50 and p99 | 42, 491 | 59, 768 | 136, 2,418 |
| a commit's | 141, 357 | 157, 683 | 195, 1,560 |
| computing and kernel, % | 20, 42 | 24, 45 | 29, 49 |
| stolen, % | 1 | 7 | 31 |
| an empty call, ms | 21 | 42 | 69 |

The build had none of [the changes for many nodes](many-nodes-ask.md). The machines spent twice as long in the kernel as computing: an attempt sent 73 messages, of which 44 were [calls to all](many-nodes-ask.md). Of its 98 KB, 67 were content for cold caches.

[Sixty servers](sixty-servers.md#where-the-time-goes) has the table for the roll call that replaced this one.

## What stands in the way
| wait | why it stays | the measurement |
|---|---|---|
| A commit beside a dead node needs each live node's word from after its arrival, and so waits for every stutter. | The dead node may be only cut off, and may have just told the stutterer of a first copy. [Every form that does not wait](canvass.md#why-a-dead-node-concerns-the-others) accepts a retry that is now rejected. | 38 of a fleet's 58 ms |
| A commit that follows its session's read at once needs the same. | Its first copy may have reached another node just before that read, and no mark is that fresh. | 45 of 69 ms at twice the peak |
| Among 120 nodes, marks fail once many uploads have been slow. | Each cure that we know [accepts more, or needs a new message](bugs/large-cluster-collapses.md). | every commit had a canvass, of 190 ms |
| A commit by MCP needs the same, since its client may just have cancelled a read elsewhere. | On three nodes a call to both others is cheaper than a canvass. | [109 µs of an accept](canvass.md#results) |
| A commit on one machine waits for the next tick. | [Its batch's reads go first](waits.md#writes-after-the-reads), and an attempt has eight of those. | 0.8 of the 1.2 ms by which it is slower than a read |

The second could be shortened. Marks that follow each other without a pause would start at the read, and not at the commit. By our estimate that saves 20 of the 45 ms.
It needs proof that no other node has served the session in those 70 ms, which the cache of sessions could give. It was not built: an agent that calls a model thinks for seconds.
