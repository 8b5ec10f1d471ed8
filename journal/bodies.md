# Bodies: where they live, and in what form

Chosen: **append-only segment files** (`internal/storage/blob`), **deltas** for small changes (`internal/storage/delta`), **no gzip**.

The Pebble store, the load generator and the gzip comparison are `internal/storage/blob/trial` at commit `90993dd`.
The variants of the segment store are `internal/storage/blob/trial/variants.patch`, which applies to `bb1f9e0`.

## The problem

At peak the agents post 120 MB/s of bodies, and each whole body is synced on three replicas. A first rough
figure for one such write into Pebble was 162 to 251 µs of CPU per replica, against 30 µs for a whole GET. Since the aim
is commits per core, this is the largest cost that a commit can have.

A staged body needs less than Pebble offers. It is immutable, it is found by exact ID, its deletion need not be durable,
and a damaged one can be fetched from a peer.

## How it was measured

`go run ./internal/storage/blob/trial -dir DIR -store segments -rates 1500:10,10000:4,25000:4`, with `GOMAXPROCS=4`.

- 60,000 live blobs of 2 to 50 KB (mean 15 KB, 900 MB). Each put deletes its shard's previous blob; half go to 1% of the shards.
- The store is filled and then churned 1.5 times over, so compaction is under way and its CPU is counted.
- The load is open-loop. Afterwards the store is reopened and every live blob is compared byte for byte.
- A second process appends 4 KB and syncs every 2 ms on the same disk. It stands in for the Raft log.
- CPU is the process's user and system time. It leaves out kernel threads, and it **includes the generator**, which
  alone costs 45 to 50 µs a put at 1,500/s (it wakes every millisecond), 7 to 8 at 10,000/s and 3 to 4 at 25,000/s.
- The machine is a 32-core AMD EPYC VM with ext4 and a warm page cache, shared with other work (load 20 to 30). Tails are
  noisy: with no store running, the stand-in log's p99 ranged from 0.8 to 5.1 ms. Phases are seconds long, not hours.

## Segment files against Pebble

Pebble 2.1.7 had value separation, no compression, 64 MB memtables, a garbage target of 33%, and the same 3 ms pacing
of syncs. It was tried with two key orders. The stores ran alternately, three times; every run is shown.

| puts/s | store | CPU per put, µs | put p99, ms | peak disk ÷ live | log sync p99, ms |
|---|---|---|---|---|---|
| 1,500 | **segments** | **166, 151, 135** | 42.5, 6.8, 4.3 | 1.54, 1.57, 1.58 | 1.4, 3.9, 1.3 |
| | Pebble, by shard | 290, 327, 324 | 10.0, 4.5, 5.6 | 2.13, 2.19, 2.27 | 6.1, 1.8, 3.4 |
| | Pebble, by time | 218, 248, 178 | 5.5, 5.3, 7.7 | 2.44, 2.41, 2.51 | 3.5, 3.3, 5.8 |
| 10,000 | **segments** | **71, 63, 54** | 16.7, 7.2, 7.2 | 1.54, 1.57, 1.58 | 10.1, 1.5, 1.5 |
| | Pebble, by shard | 154, 138, 146 | 131.5, 11.1, 6.1 | 2.27, 2.24, 2.24 | 4.7, 5.0, 3.3 |
| | Pebble, by time | 183, 127, 145 | 7.9, 5.9, 5.1 | 3.25, 2.64, 2.62 | 4.9, 3.1, 2.1 |
| 25,000 | **segments** | **54, 50, 37** | 631 (5.8% refused), 20.0, 10.1 | 1.68, 1.61, 1.58 | 9.8, 1.7, 1.6 |
| | Pebble, by shard | 112, 125, 114 | 16.7, 11.8, 12.9 | 2.45, 2.56, 2.63 | 8.4, 5.5, 7.1 |
| | Pebble, by time | 102, 128, 124 | 874, 2094, 1284 (13 to 35% refused) | 3.52, 2.79, 2.88 | 15.7, 5.9, 3.4 |

| store | open, ms | CPU per get, µs | written per 15 KB put, KB |
|---|---|---|---|
| **segments** | 95, 121, 74 | 13, 12, 11 | 29 to 37 |
| Pebble, by shard | 656, 340, 265 | 62, 55, 59 | 38 to 57 |
| Pebble, by time | 755, 947, 1152 | 50, 39, 102 | 25 to 35 |

Single runs: without value separation Pebble took 507 µs and wrote 125 KB a put at 1,500/s. With 200,000 blobs (3 GB)
segments took 131 µs at 1,500/s and 41 µs at 25,000/s (p99 11.9 ms), peaked at 1.53 times live, and opened in 217 ms.
`BenchmarkOpen` opens 2,000,000 empty blobs in 1.4 s. All opens were after a clean close and from a warm cache.

Segments take about half the CPU of Pebble by shard at every rate, a fifth of it for a get, and they alone stay near
1.6 times live. Where they lose:

- **They have one writer.** At 25,000 puts/s it moves 850 MB/s with compaction, which is near its limit. In the first run,
  when the machine was busiest, it fell behind and refused puts. Pebble by shard, which writes on several threads and
  lets the disk grow, never did. The expected peak is 1,500/s.
- They are about 1,000 lines of storage code that are ours to get right. So the tests cut the power before every disk
  operation and fail each operation in turn. Six safeguards were removed one at a time to check the tests; five made
  a test fail, and the sixth (a slow read holding its segment) gained a test.
- Deleted blobs come back at a restart (50 to 80% more IDs in these runs) until the caller sweeps them.

### What went wrong on the way

The first segment store (`cbd2f57`) could not keep up with 25,000 puts a second, where Pebble did.

| at 25,000 puts/s, one run each | CPU, µs | p99, ms | refused | disk ÷ live |
|---|---|---|---|---|
| copies wait their turn in the queue | 58 | 815 | 16% | 2.21 |
| copies go first (`bb1f9e0`) | 53 | 108 | 0 | 1.83 |
| and large groups are written in 512 KB parts, and the step size carries over (`a66e27f`) | 38 | 28 | 0 | 1.57 |

It was a spiral. The compactor's copies sat behind the backlog, so no file was freed for reuse; writing to new files is
slower (`write` was 56% of the profile), so the backlog grew.

The first count of bytes written said 92 KB a put, which looked like runaway compaction. It came from `getrusage`'s
block count, taken just after the fill. Counting the bytes passed to `write` gave 33 to 42.

### One feature at a time

1,500 puts/s, 20,000 blobs, three alternating runs.

| variant | CPU per put, µs | put p50, ms | verdict |
|---|---|---|---|
| as built: a sync per 3 ms, files reused, page padding | 154, 155, 156 | 2.4, 2.1, 1.8 | |
| sync as soon as there is anything | 257, 226, 177 | 0.5, 0.4, 0.3 | too dear |
| a sync per 6 ms | 141, 129, 127 | 4.0, 3.9, 3.9 | 15% less CPU for 2 ms more on a commit; `syncInterval` is the lever |
| new files instead of reused ones | 261, 183, 171 | 3.4, 2.2, 2.2 | reuse stays |
| no padding to a page | 148, 154, 154 | 2.5, 1.9, 1.8 | no difference here; it stays so that a write never shares a page with an acknowledged one |
| `O_DIRECT` | 171, 166, 153 | 2.1, 2.1, 1.9 | expected to win, and did not; a get rose from 11 to 61 µs (one run) |

Not built: a separate stream of segments for old blobs. It should copy less, but needs a second sync, and "the newer
segment wins" would no longer settle which of two copies to trust.

## Whole against delta

`trial -texts $(go env GOROOT)/src/`: 1,500 real Go and Markdown files, mean 13.6 KB. An edit swaps up to 100 bytes for
80 others. Three runs. The texts do not fit the nearer CPU caches; on one hot text `BenchmarkMake` gives 1.6 µs for one edit.

| change | bytes | `Make`, µs | `Apply`, µs |
|---|---|---|---|
| 1 edit | 92 | 5.4, 5.2, 4.0 | 9.0, 7.2, 8.5 |
| 5 edits | 424 | 13.8, 13.5, 13.0 | 6.2, 4.5, 6.1 |
| 20 edits | 1,655 | 35.6, 37.1, 37.7 | 6.7, 7.9, 7.0 |
| another file, limit a quarter of the size | mostly gives up | 34.9, 28.4, 30.4 | |
| whole | 13,600 to each replica | | |

A whole body costs each of three replicas about 100 µs at 1,500/s (the table above, less the generator), and 12 µs to
send. A delta costs 5 to 14 µs once, and rides in the log, which is synced anyway; the log's own cost for those bytes
was not measured here. A failed attempt wastes 30 µs, a tenth of the whole write that follows. So always try.

A chain is cheap to read: `BenchmarkApply` takes 5 µs for one delta, 8 for 16 and 26 for 64, most of the first being the
allocation of the result. Up to about 16, a longer chain costs a reader almost nothing.

Two choices were made by argument and not measured. `Make` builds no hash index of the base, as rsync-like encoders do,
because that costs a pass over the text even for one edit. And a delta cannot copy backward, so a moved passage costs its
length; in return no input can make `Apply` produce more than it was given.

## gzip once per version against none

The same texts, with `klauspost/compress` and a reused writer.

| | bytes | CPU, µs |
|---|---|---|
| gzip level 1 | 4,560 | 65, 87, 76 |
| gzip level 6 | 3,980 | 134, 146, 117 |
| gunzip | | 57, 73, 64 |
| send whole, both ends of a loopback connection | 13,600 | 12.2, 11.8, 12.5 |
| send gzipped | 4,560 | 9.8, 10.5, 10.9 |

Level 1 costs 76 µs a version and saves under 2 µs a send, so on loopback a gateway must serve one version about
40 times to break even. The peak has 60,000 reads to 8,000 attempts, and those reads are spread over the gateways.
Gzip also costs each agent 64 µs a read. So there is none.

It would pay where bytes are the limit and not CPU. 0.9 GB/s is 7.2 Gbit/s, and gzip cuts that to a third: worth it on
links under about 10 Gbit/s in total, or where traffic between zones is billed. It would also pay in CPU for versions that
are read many times, and sooner under TLS or on a tunnelled network, where a byte costs more; neither was measured. The
form to build then is lazy: compress a cached version after its first few reads by agents that accept gzip.
Compressing stored blobs would cut the disk to a third, but add 64 µs to every cache miss, which now costs 12.

## Compaction waits

After minutes at the peak, compaction copied 0.8 bytes for each byte of new blobs, because it began once a third of the store was garbage, whatever the disk had free.
Garbage may now reach twice the live bytes, within a quarter of the free space. A store with no put for 30 s goes back to the old bound.

`BenchmarkRewrite`, 20,000 blobs of 15 KB, two runs each:

| | written for each byte put | disk ÷ live |
|---|---|---|
| garbage at half the live bytes | 1.90, 1.84 | 1.71, 1.77 |
| at twice them | 1.21, 1.22 | 3.03, 3.04 |

I had expected 1.06, which is the figure for even churn. Here half of the puts die at once, so the others fill their segments thinly from the start.
More garbage would save little more, and all of it comes back at a restart until the sweep has deleted it again.
