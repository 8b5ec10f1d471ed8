# A small write to a large shard

Chosen: writes change a **draft** in place, a chain's **depth grows with the shard**, and a text is **parsed once** for a convoy, or only where it has changed.

## The problem

One shard of 3 MB took about 300 appends a second, against an aim of 1,000, and each edit of 200 bytes stored 117 KB on each node.
Every write copied the shard, compared the copy with the original, hashed it twice and counted its zero bytes. Every 25th stored it again on three disks.

## What a write does now

| step | before | now |
|---|---|---|
| copy | for each write, into fresh memory | once for a [convoy](convoys.md), into pooled memory |
| find the delta | by comparing | an append or an add knows its own |
| CRC-32C, in the gateway and on each replica | all of it | derived from the base's, if the write appends or keeps the length. A CRC is linear, so it still catches a wrong base |
| XXH3 | all of it | only for a blob. Nothing read a delta's |
| zero bytes, ASCII and UTF-8 | all of it | only what is new (`charset.Survey`) |
| parse JSON | twice for each add | once for a convoy, which finds all its pointers in that walk |
| store a blob | every 25th write | after a delta for each KiB, from 24 to 1,024 |

The depth has a limit because a cold read composes the chain, which takes the square of its length.

## Figures

`bench/oneshard`: 300 writers on 3 cores, and three nodes on 7, of a busy machine. Runs of 3 s, alternately with `33487fd`. Each checks the shard's content afterwards.

| accepts a second | before | after |
|---|---|---|
| appends, from 20 KB | 3,854, 4,705, 2,902 | 14,440, 5,012, 10,328 |
| appends, from 3 MB | 359, 435, 318 | 12,599, 11,442, 12,555 |
| adds, in 3 MB of JSON | 20, and twice no end within 20 s | 2,685, 1,530, 4,031 |
| KB that a node writes for each append at 3 MB | over 300 | 13 |

A blob every 1,024 appends explains only 3 of those 13 KB, and an append to 20 KB writes 7. Probably each gateway stages the blob that ends a chain, and all but one in vain.

## The benchmark had flattered adds

Its JSON was one long string, which a decoder skips at once. With 40,000 members a parse takes 30 ms, and the draft alone gave 555 adds a second, or 74 with a number for each writer.

The guess was that the convoy's parse was the limit. It was not: a commit joined a convoy only once it had lost a race, so all 300 first parsed the shard side by side, for 9 s of CPU.
A blind write of a shard over 64 KiB now rides at once. With that, one pass in place of two, and one walk for all riders, the two cases gave 1,661 and 2,004 (`40767d1`).

## Parts

One question, in µs on one core, in two alternating runs of `go test ./internal/gateway/part -bench .`:

| | 64 KiB, before | after | 4 MiB, before | after |
|---|---|---|---|---|
| a pointer | 265, 398 | 179, 218 | 17,400, 32,400 | 10,800, 16,500 |
| a section of a text that is new | 961, 1,406 | 1,376, 1,117 | 71,800, 101,600 | 71,800, 86,700 |
| the same, after an edit in one place | as above | 103, 94 | as above | 9,300, 8,400 |
| the same, unchanged | 38, 40 | 50, 48 | as above | 4,900, 3,600 |

Markdown is now parsed in stretches that begin at headings, and each stretch's headings are kept by its SHA-256 (`1ab9677`). A million random texts of fences, lists, quotations and HTML gave the same headings
as one parse of the whole. Keeping them by shard and version would save the hash, but then a new version would share nothing with the last.

## What is left

- **Takes of lines** made about 40 a second at 3 MB, and reads of **pointers** 200. [Convoys of several shards](convoys.md#convoys-of-several-shards) have ended both.
- **An edit** still searches all of the shard, since its passage must be unique, and compares and checksums it.
