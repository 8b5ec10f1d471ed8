# Why replicas fell behind with half their cores idle

Chosen: a node that is behind has **three stretches of the log on their way**, and full backlogs are applied **beside the log**, on up to four cores.

## The problem

On twelve separate servers with eight cores each, a fleet's agents began with a thousand forks a second, of 27 KB each. The log grew by 30 to 50 MB/s. Two nodes fell behind and stayed so, while they used 3.5 cores, and the cluster then collapsed.
They were the two in the zone of the dead node, so each held half of all partitions where the others held a third.

Their sources' counters showed what they did. Nothing was pushed to them any more. Each asked for 15 to 27 stretches a second, of about 1 MB, which is 37 to 65 ms for each. The log grew by 18 to 25 stretches a second.

Three things took turns there, and none could use another's idle time:

- **A node that was behind asked for the next stretch only when it had applied the last.** So a round trip, the source's reading and sorting, the link and the applying were added up. Loopback hides the first and the third.
- **One goroutine applied all sessions' events,** at checkpoints, and stood still during each flush of the database. A fork takes 0.9 ms here, and took 1.2 there, so 500 a second are over half of its time. The hosts also took up to a third of the cores.
- **What that left undone fell to the goroutine that follows the log,** which applied each backlog that reached 1 MB.

The first is measured. The other two are inferred, from a profile of six nodes on one machine at the same rate of forks, since those servers gave no profile of a gateway.

## The changes

| change | by itself |
|---|---|
| A node that is behind subscribes, and its source sends three stretches at once, and another for each that it takes. | In simulated time, with a round trip of 40 ms, the same stretches took 120 ms, and 320 with one at a time. |
| A full backlog goes to one of four goroutines, and takes further events meanwhile. The log waits only for one of twice that size. | Not timed alone. On one quiet machine no backlog became full, even at 550 forks a second for each node. |
| A checkpoint encodes its sessions before it holds up the log. | That was half to four fifths of the hold, which took 8% of the time at that rate. It was not timed afterwards. |

Reading just one stretch ahead came first, since groups' streams did that already. It overlaps only the applying, which was the smaller part. A version 8 source is still asked in that way.

On one machine, a node that was stopped for 3 s under that load had caught up within 2.5 s, before and after. So nothing here shows the gain on real links, and this machine's kernel cannot delay packets.

## Not changed

A fork was decoded twice, at a tenth of its cost. It is now [only stored](forks.md).
