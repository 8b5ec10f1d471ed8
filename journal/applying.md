# Applying the log, and why heads stayed in their partitions

Chosen: a member's replicas get **events as they are joined**, and a spliced body's **checksum comes from the bytes that move**. Not built: one flat table of heads.

## The problem

A flat prototype kept all heads in one table without pointers. The plan was to give the product the same, since its rows for applying the log, checkpoints and first touches of memory came to 105 µs an accept.
So we first looked at what heads cost. These are µs for each accept over three nodes, on four cores at saturation, after 30 s of warm-up.

| | before | after |
|---|---|---|
| joining an entry, and decoding its batch | 12.4 | 5.9 |
| applying deltas in the arena | 7.8 | 7.3 |
| backlogs, news and the record of commits, with their prefetches | 13.1 | 11.8 |
| a revision: its **head**, page and lineage, with their prefetches | 8.3 | 7.5 |
| **all of following the log** | **46** | **37** |
| saving **heads** | 1.7 | 1.2 |
| marking and sweeping, for the whole node | 5 | 4 |

The second column is one run of a later build, after 12 s of warm-up. The prototype takes 54 to apply its log, with the sessions' own events, which the product applies at checkpoints for 5 to 6 more.

## One table of heads

It would change the fourth row and the last two, which are 13 µs in all, and most of that is the page, the lineage and other objects. I estimate the gain at 3 or 4.
A read does not use a head at all: it takes its guess from [the arena](arena.md), whose table is flat already. A commit first asks another flat table whether its shards may have moved.
And a head has a chain of any length, is saved and copied with its partition, and gives way when [ten million](many-shards.md) do not fit. The prototype's table did none of that. So it was not built.

## What changed

**A member joined each entry into a batch, and then decoded that batch.** The batch is needed only for other nodes. Its own replicas now get a list of events, whose bodies point into the entry, in memory that is used again. That is the first row.

**A delta was checked by a CRC of the whole body.** Half of those bytes come before the edit, and were brought from memory only for that. A CRC is linear, so the new one follows from the old one, the edit and the bytes after it, which have to be moved anyway.
A wrong base is refused as before. Damage in memory is now noticed only in the bytes that move; for bodies over 32 KiB it was noticed only in the others.
I expected 3 µs, and the second row shows under 1. A body that came as a blob has no CRC until its first delta, and in a short run many deltas are the first.

## First touches of memory

They took 61 µs an accept in seconds 2 to 8 of a run, and **3 µs in seconds 30 to 50**. They are the heap growing to its goal, once. That goal is twice the live heap, most of which is the sequencer's windows.
Taking those out of the heap would lower the goal, and have the collector run about four times as often for ever. Touching the memory at the start would only hide the cost from a short run. Neither was done: time a run after its warm-up.

## What is left

No step of applying takes over 2.5 µs on one node. Of the checkpoints' 31 µs, compressing pages takes 7, and saves a quarter of their bytes, which [the disks need](disk.md).
News could be kept only while a launcher waits, for about 2 µs. But a replica that nobody had asked would then have none, and the loss of a node would wake all its launchers at once.
