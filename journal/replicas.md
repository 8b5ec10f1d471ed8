# What a replica spends on a commit

## The problem
In a profile of three nodes under the closed loop, replicas and Pebble took 16% of all CPU, not counting the reading and staging of blobs. Every read was decoded and
applied on all three replicas, though in scope commit nearly all are retired within a second. Almost all of the time was spent waiting for memory: taking the
replica's lock for one event cost 200 ns, and unlocking it another 140, since a locked instruction waits for the stores before it.
The aim was 5%. **It was missed:** the result is 11%, and 15 to 17% with a name for each task.

A session with thousands of reads cost its whole read set for each new read (one sorted slice), each decision (a scan) and each checkpoint (one record), on all three replicas.

## How it was measured
`go test ./internal/replica -run '^$' -bench Accept -benchtime 1x` plays the log of 5,000 agents to one store of 256 partitions, and empties the processor's caches between
batches. A third of the agents ask this replica. Its figures are µs of one replica for each accept. The machine was shared and overloaded, so all variants ran side by side,
three times. The cells are medians; single runs differ by 10 to 20%, and differences under that show nothing.

| | apply | view | checkpoint | apply | view | checkpoint |
|---|---|---|---|---|---|---|
| | *scope commit* | | | *a name for each task* | | |
| before (`bcc9447`) | 17.8 | 6.1 | 6.5 | 16.2 | 8.2 | 13.9 |
| after (`78d9367`) | 10.8 | 4.8 | 3.7 | 11.7 | 6.0 | 11.9 |
| without skipping retired reads | | | 6.1 | | | 11.8 |
| without loading a batch's backlogs ahead | 12.7 | | | 12.8 | | |
| without loading a view's filters and records ahead | | 6.0 | | | 6.2 | |
| without reading the backlog once in order before a checkpoint | | | 4.8 | | | 12.1 |
| without sorting the checkpoint's records | | | 4.8 | | | 12.3 |

The rest of the gain in `apply` comes from three changes that were not measured apart: one lock for a batch instead of one for each event, one position shared by
all replicas that are in step, and a flat index of heads that are changed in place. The last three rows gain nothing that can be seen with a name for each task.

On three real nodes with 1,250 agents, one run each on the shared machine, this is the share of the profile that lay under `internal/replica` or Pebble, less blobs and syncs:

| | before | after |
|---|---|---|
| scope commit | 16.4% | 11.4%, before a view's memory was loaded ahead |
| scope session, a name for each task | 21.0% | 15.5% |

The neighbours moved the µs of an accept by more than that, so these runs show nothing about it. In the last of them one node stopped answering its agents after 10 s, while its replicas went on.
That fits the gateway's deadlock that `96ef93a` fixed, which that build lacked. No dump of its goroutines was taken.
The same run at `51ae8ce` had no errors, and a share of 16.7%.

With all three processes killed under that load and started again, accepts stopped for 1.7 s and were back at their rate in the third second. That is 50,000 shards, with the files still in the page cache.

## Choices

**Skipping.** A replica leaves out the events before an accepted commit that retired every read, if that was over a second before the session's last event.
Replicas skip different events, so the state must come out the same byte for byte, and a property test compares the encodings. That rules out skipping past a
reset, a cancelled call, a commit that missed a read in flight, or enough reads to prune the session.

**`Alone` no longer looks at the session.** It cost about 9 µs a call, since it brought a cold session into the cache, and after a rejection it nearly always said that there
was something to replace. It now answers only from filters, for a session that has had no decision. A long-lived session that reads a new shard therefore logs a
delivery, as it always did on a node without the replica. The sequencer cannot take this over: it cannot tell a new name from one that has left its window.

**Large sessions** are kept in pages of up to 64 records, and stored as a state followed by parts with the later events.

| µs an accept | apply | view | checkpoint |
|---|---|---|---|
| 500 reads, before / after | 22 / 15 | 29 / 33 | 21 / 26 |
| 7,000 reads, before / after | 44 / 23 | 200 / 248 | 175 / 12 |

At 500 reads and two commits a second, a round's events outweigh half of the state, so it is written whole as before. **A view is no cheaper.** It is a list of all reads, which the gateway then
hashes and the leader checks one by one, so it can shrink only together with those. It also pays for loading a session that was over its partition's share of memory, which the checkpoint often did before.
I tried letting partitions borrow memory from each other, so that large sessions stay loaded on the replica that is asked. With 7,000 reads a view then took 275 µs and a checkpoint 25, so that was dropped.

**Listings** made a call for each of 256 partitions. They now make one to each of a few nodes, and a page is kept while the folder's own record shows no create or delete.
These are the median wait and the CPU of all nodes for one listing, in ms, from 40 listings in turn on one machine. The CPU includes the read's record and the idle nodes' own.

| | 3 nodes, before | after | 12 nodes, before | after |
|---|---|---|---|---|
| 10 names, unchanged | 6.0, 12.8 | 3.7, 9.3 | 8.8, 48 | 4.7, 27 |
| up to 50 names, just changed | 5.5, 12.5 | 5.5, 9.9 | 10.7, 67 | 7.0, 34 |
| 1,000 of 30,000 names, unchanged | 7.9, 15.1 | 3.9, 8.4 | 16.6, 72 | 4.5, 20 |
| the same, just changed | 6.7, 13.5 | 7.8, 15.3 | 12.0, 60 | 6.7, 26 |

A folder that has changed still costs 256 seeks in Pebble, about 4 ms. Asking the partitions only for their changes since the kept page would avoid that; it was not built.

**Idle loops.** Six workers woke every 25 or 50 ms. They now sleep until there is work. I expected that to show in an idle node's CPU, and it hardly did:
80 against 82 ms a second on 3 nodes, and 82 against 71 on 12. In a profile of idle nodes replicas now take 7%; the rest is Raft's ticks and heartbeats, and the scheduler that they wake.

## Considered, and not built

| idea | why not |
|---|---|
| One backlog for the whole store | Appending would touch no cold memory, but each checkpoint would then chase its partition's events through all of it. |
| Storing a finished task's events undecoded | It would save about 3 of a checkpoint's 11 µs, and about double the session's bytes on disk. |
| One Pebble record for all of a checkpoint's outcomes | A key's lookup would need an index of an hour's keys in memory. |
| Rarer checkpoints | They lengthen the replay after a power cut. The interval is unchanged. |
| Heads without pointers, with their deltas in an arena | The arena needs a collector of its own. Extending chains is 0.4% of a node's CPU. |

## With a name for each task

In scope `session`, three nodes spent 18% of their CPU here, in 20 s that included a compaction: Pebble's flushes and compactions 4.7%, checkpoints 3.9, following the log 3.2, views 2.1, finding content 1.9, and `Alone` 1.0.
In a [soak](soak.md#why-the-database-grew), compaction took 7.5%, and collecting 7.1, of which 4.6 was the scan for pruned sessions.

| change | by itself |
|---|---|
| A session's keys are in its record (`5a9cb90`) | A checkpoint takes 8.1 to 10.1 µs an accept, where it took 10.1 to 11.4. Three runs each, in turn |
| Tables end every 32 partitions (`5a00dd5`) | A replay of the soak's writes rewrites a quarter less, with 18% less CPU |
| Blocks of 16 KiB (`31b1c86`) | In that replay a scan takes 0.4 to 0.5 µs a session, where it took 1.1 to 1.7, and writing 10% less CPU. A lookup takes 8 to 14 µs, against 11 to 13 |
| The codec handles flags, lengths and small numbers without a further call (`fed3fff`) | In `BenchmarkRead`, encoding takes 75 ns for 94, and decoding 116 for 132. In `BenchmarkAccept` that is lost in the noise |
| Decoding a number from one 8-byte load | Nothing: 117 ns against 116. Not kept |

The first two were already in the profiles above, and no profile was taken after the others. By arithmetic they save about 4% of a node in a soak, and 1% in a short run.
**So the share is still about 17%.** Each replica must decode and store every session, and no piece of that is over 2%.

## What is left
The profile is flat. Applying a revision is four or five trips to memory in a row, under a lock that keeps them from overlapping with the next one's. A view is about as many, and one allocation for its reads.
With a name for each task a checkpoint still costs three times what it does in scope commit, since each replica must decode and store every session.
