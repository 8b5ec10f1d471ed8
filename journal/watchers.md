# Launchers that wait, and sessions that think

## The problem
`GET /v1/session?wait` polled: every 200 ms each request loaded its session, from the disk once that was idle, and looked up each read.
13,000 launchers took 3.1 cores of a node while nothing that they had read changed. Each also kept a goroutine, a parser and its buffers, 41 KB in all.
A comment defended this: being woken by writes "would cost every commit a lookup".

## The options
The difficulty is a node that holds only some partitions, since it never sees the events that matter. These were weighed, and only the last was built.

| option | why not |
|---|---|
| Poll, but for all launchers in one call. | 100,000 IDs ten times a second are 16 MB/s between nodes. The cost still follows the launchers. |
| Subscribe at the replicas, which push. | A subscription is state on another node. A restart, a move or a lost message drops it in silence, so it needs leases, and a way to learn what happened in between. |
| Have the leader notify. | It is the one part that cannot be scaled out, and an election would lose every subscription. |
| **Ask replicas whose their latest events were.** | The cost follows the cluster's events, about 5 bytes each for every node that has launchers. |

The second needs the last anyway, to close its gaps. Positions are the same on every replica, so "what has happened in this partition since 90" can be put to any of them,
and failover is asking another. A local replica is asked by the same function, so there is one path. If a replica no longer remembers that far back, it says so, and the launchers concerned look again.

A replica notes every event, whether or not anyone waits: 16 bytes, under one lock for each batch. Starting only when asked would have raced with the batch being applied.

## What was harder than expected
- **A write between a look and its watch.** The news may have been fetched past it already. Looking again after each watch would double the looks. So a new watcher moves its partitions' place in the news back, and each item has its position, so that older watchers are not woken twice.
- **That can reach past what replicas remember.** Waking all of the partition's watchers would make an overloaded node slower still, so only those that have missed something are woken.
- **Waking takes eight times the memory of sleeping.** A test whose waits all ended together got 429s. So at most 256 woken requests look at a time, and those that are due go first.
  That test then still failed two runs in three, because answers that no client had taken yet kept their room. A small answer now gives it back first.
- **An evicted request held its room until it left the lobby**, a millisecond later. In a burst that refused an agent. The room is now given back at the eviction.

## Results
`bench/idle`, three nodes on seven cores. Old and new alternated, and the first run of the new was before wake-ups were paced.

| 13,000 launchers | polling | woken |
|---|---|---|
| cores, over the same load without them | 3.14, 3.24 | 0.04, 0.07, 0.08 |
| memory for each | 40.8, 41.0 KB | 5.0, 4.9, 4.8 KB |
| told of their own shard: p99 | 532, 450 ms | 112, 115, 115 ms |
| all told of one shard: the last | 1.5, 1.5 s | 1.9, 1.4, 1.3 s |

The last row is bound by admission, which lets 64 looks be in progress, each with a barrier. Charging a look less would put 13,000 of them in the queue of agents' reads.

Launchers that take the default wait of 3 s are another matter: 13,000 make 4,300 requests a second. Each looked at its session twice, which took 1.19 cores.
A short wait in which nothing was heard now answers with its first look, and they take 0.74. About 3,000 of their requests got 429 either way, because they all began within 1.3 s and stayed in step.

The simulation watches sessions that nothing else touches, so that no later event makes up for a missed wake-up. It finds three planted bugs within 12 seeds.
It did not find two more in 24: a write between a look and its watch, and news that no replica gave. The table's own test finds both.

## A million sessions
We expected a cliff, and found none. A million sessions read four shards each, at 113,000 reads a second, on three nodes with a real disk. Then 30,000 came back, and each got the right verdict.
Their p99 was 5.7 ms, against 6.3 when there were only those 30,000, on the same CPU. An idle session leaves memory after 3 s, so a node's live heap grew by only 120 MiB.
Its resident memory grew by 600 to 800 MiB, which we did not break down. This was one run, and the sessions' files were in the page cache.
