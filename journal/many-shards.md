# Ten million shards

Chosen: **digests in the blob table, a bounded list of missing blobs, claims for the sweep, and 512 open segments.**

## The problem

With 5 million shards at `42a5c23`, 125 bytes for each shard and 320 for each missing blob were outside every budget, and a rebuilding node reached 5.0 GiB of its 5.5.
Every segment stayed open. After a start the sweep looked up every blob in the database. A bulk load left both followers a minute behind, with 3.9 GB of live heap.

## The table of blobs

| option | bytes a blob | verdict |
|---|---|---|
| IDs in a map, and a list of them for each sweep and scrub | 125 | what there was |
| The location in the shard's head | 0 | Not built. It is one node's own, so heads could not be copied, and compaction would rewrite them |
| An index on disk | 0 | Not built. A cold read would wait for the disk twice |
| A 64-bit digest | about 24 to 48 | Not built. A false match makes a node acknowledge a blob that it lacks, once in some years at the peak |
| **A 96-bit digest in Go's map** | 29 to 58 | 0.39 GB were measured for 7.5 million |
| The same in a table of our own | about 32 | Not built: it saves a twentieth of the budget |

The table cannot be evicted, so it is taken out of the heads' share. With the default budget that holds up to about 14 million blobs, and beyond those the cache of bodies gives way.

The IDs are now only in the segments' index files, which the sweep, the scrub and the compactor read one at a time.
**That has a price.** If a record and its index file both fail, the store cannot say which blob it has lost. It says that it has lost some, and every replica searches its records.

## Missing blobs

A replica lists a few hundred and counts the rest. Repair finds those again by scanning the replica's heads, history and attachments, a page at a time.
I first meant to scan without the replica's lock and fetch straight from the scan. But a chain can be superseded and trimmed meanwhile, and each such race needed a rule of its own.
Scanning 256 records under the lock, into the one list, needed none.

## The sweep

Loading a replica already asks the store for each blob that it keeps. That question now leaves a claim, in four spare bits of the table, and the sweep skips claimed blobs.
A claim can only spare a blob. The database is still asked before any is deleted.

## Bulk loads

The log's follower held its lock for a stretch of 2 MiB, and Go's mutex then gave the checkpoints one turn: one partition for 20,000 creates. It now waits while a checkpoint is overdue by memory.

That bounds memory, but not lag: the leader takes bulk commits as fast as its own replicas apply them, and the others have less CPU or none to spare.
Nodes now report that they lag, and a commit of 16 writes or more waits up to a second while most replicas of some partition do.
Having the leader refuse such commits was the other choice. A loader would then have to retry, and a small commit costs its gateway more than it costs a replica, so those need no brake.

## Measured

Single runs of `bench/rebuild`, with bodies of 1,030 bytes, just large enough to be blobs, and nearly all files in memory. Agents offered 2,000 attempts a second, with a read skew of 0.8.
The first column is from cores that were overloaded several times by other work, so only its memory says much. It is from before the table had stripes. The second is a quarter of it, on 7 quiet cores.

| | 10 million, `--memory 5632MiB` | 2.5 million, `--memory 1500MiB` |
|---|---|---|
| load | 10,800 a second; all ready 0.8 s later; 5,222 MiB | 42,300 a second; 0.4 s; 1,365 MiB |
| serve | 2,000 a second; read p99 99 ms; 5,087 MiB | 1,996; 12 ms; 1,366 MiB |
| restart after a kill | 25.7 s; 2,002 MiB | 3.8 s; 603 MiB |
| rebuild | 154 s; 2,796 MiB, and 5,237 at a peer | 15.5 s; 976 MiB, and 1,370 at a peer |
| agents meanwhile | **1,584 a second, and 9 s behind** | 1,996 a second |

Most of that memory is the cache of bodies. At 7.5 million the live heap was 1.9 GB.

**Wrong guess: "one lock is enough for a map."** At ten million a lookup took about 1.5 µs, and a rebuild makes five for each blob. Under the store's lock that came to about 100,000 blobs a second, on under one core.

## Bodies that do not fit

Segments are opened without read-ahead, and a read that finds its blob outside the page cache has started the disk by the time that it gives up, so a batch's misses share one wait.
With 100,000 shards of 15 KB, `--memory 600MiB` and `--cold-bodies`, on 7 cores, `02e449b` made 3,457 of 4,800 attempts a second and fell 4 s behind. This build made 4,795, with a p99 of 123 ms for reads and 367 for commits.
Those are single runs, and the second also has the new cache of bodies, so the share of each change is not known.

## A filter of heads

A create looked its absent head up in Pebble, at the gateway and on each replica. That was 35% of a follower's CPU during a load, and nearly all of the time of its one goroutine that applies the log.
A replica scans its heads at each start anyway, and never deletes one, so a Bloom filter needs no upkeep and no place on disk.

These are `f759045` without it and with it, in turn on a quiet machine: 600,000 shards, `--memory 500MiB`, and 12 cores for three nodes. The rebuild ran beside half the peak.

| | shards loaded a second | rebuild, s | p99 of reads and commits in its first 6 s, ms |
|---|---|---|---|
| without | 47,100, 49,200, 63,800 | 8.0, 7.7, 5.8 | 59 and 103, 47 and 80, 43 and 69 |
| with | 85,000, 78,100, 61,300 | 7.9, 6.9, 10.0 | 53 and 86, 51 and 80, **1,824 and 2,313** |

In the last run the machine waited 90 s for its host's CPUs, against under 2 s in the others. Ten million shards have not been run again, and never at the peak.

## What is left

With 800,000 shards in 450 MiB, lookups in Pebble were 35% of a node's CPU while it served: 13% for heads, and 22% for revisions.
A read that finds nothing in memory needs one for the head, and one for each version of its chain, one after the other. So ten million shards that are read evenly take several more cores at the peak than 200,000 do.

Storing a chain's first revision in its head would spare nearly all of that 22%, but only because this benchmark's shards have hardly been edited. At the peak each of ten million is edited about every half hour, and its chain then has about ten versions. So it was not built.
What would help there is to read a chain's pages together, since the head lists them all, and to end the chains of cold shards sooner.
