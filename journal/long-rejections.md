# Where a long rejection is kept

## The problem
A rejection names every stale read, and a repeat of its key must get the same list for an hour. With 9,900 random names of 512 bytes that is 4 MB after compression.
As one entry of the log it held up heartbeats and every other agent, and [deposed the leader](bugs/long-rejection-deposes-leader.md) on links of 100 Mbit/s.

## Options

| option | result |
|---|---|
| Send heartbeats on a second lane while such an entry is in flight. | Built in `cef66d8`, and taken out. The elections stopped, but other agents still waited 0.7 to 0.9 s, and a failover took 1.0 to 1.5 s. |
| Cut the list into entries of 32 KiB, ordered one after another. | Not built. It needs no new storage, but 4 MB is 128 rounds, all of it still passes through the leader, and pieces whose commit fails need their own expiry. |
| Stage a blob that no record names, and let the sweep delete it an hour late. | Not built. It is the least code, but nothing would repair or move that blob, so a rebalancing would lose outcomes that are promised for an hour. |
| Write the list as a hidden shard. | Not built. It gets repair for nothing, but a deleted shard keeps its head for ever. |
| Stage a blob, and name it in an event of its own. | Chosen. |

A replica applies a session's events late, so the decision itself could not tell it in time that a blob is needed. That is why the blob has its own event, which is applied at once, and its own small table.
Repair, the scrub, the sweep and a partition's copy then treat it like an old version's blob. It goes when the key's outcome does.

## Figures
Three processes ran on 8 cores of their own, in a network namespace whose loopback gave all traffic between nodes 200 Mbit/s together. One session had 9,900 stale reads, and another agent committed every 10 ms. The builds alternated.

| | `42a5c23`, 3 runs | with the blob, 3 runs |
|---|---|---|
| new terms | 2, 1, 4 | 0, 0, 0 |
| time until the 409 | 0.70, 1.05, 3.04 s | 0.51, 0.49, 0.49 s |
| the other agent's longest wait | 1.34, 0.34, 0.35 s | 0.05, 0.08, 0.05 s |

With the leader frozen 0.22 s into the commit, the other agent waited 0.29 to 0.36 s in five runs, and the 409 took 0.83 to 0.89 s.

## Cost
A rejection with at most 32 KiB of names pays for one sum of their lengths. A longer one waits for a sync on two replicas, gets 503 while their disks are nearly full, and is staged again if the leader finds a further stale read.
An accepted commit of 1,000 long names is still one entry of up to about a megabyte.
