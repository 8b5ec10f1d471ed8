# What a holder keeps

## The problem

A group's holders store the payloads that the leader no longer sees. Any of them may come back on an empty, old or damaged disk, and may be replaced.
A member needs a [proof of its disk](old-disks.md), which took several rewrites. We wanted none of that on thirty more nodes.

## The choices

A holder stores bundles and nothing else. The log names each one that counts, with its checksum. So after every start a holder reads the log from the cut, reads back each of its bundles, and fetches those that fail.
An empty, an old and a damaged disk are then one case, and so is a newcomer.

| choice | why | what lost |
|---|---|---|
| Bundles are blobs in the log's segment store | It has the group commit, the checksums, the scan after a power cut and the reuse of files | The log's numbered records and its high-water mark. They show that an end is missing, which a holder need not know |
| Rulings are only in memory, and only the latest | A member has the others, and the holder asks for them when a replica is far behind | Storing them, which is a second write for each bundle, and state that an old disk falsifies |
| A bundle goes once the cut's log time is past its birth and its lifetime | That one rule covers named and unnamed bundles, and a node that has left its group | Deleting all on leaving. A node's map may be old, and it may just have acknowledged a bundle as a newcomer |
| The budget counts the bundles that are named after the cut | Only those can be freed by cutting | The size of the files. Five seconds of bundles stay whatever the cut, so a small budget would shed for ever |
| A holder refuses copies at three times the budget | Relays go on storing while the leader sheds | |
| The last 1% of `--memory` of bundles stay in memory, and are served before their sync | The third holder is often still syncing when the entry commits, and two others have it on disk | |

A holder counts as whole once it has read the log up to the map that has its incarnation and its move, and has all that was named until then.
It stops counting if it lacks a later bundle for a second. A move ends on that word, and `/readyz` waits for it.

## Against the roofline

A group must carry 25,000 attempts a second. That is a bundle of 129 KB every 5 ms, and 26 MB/s to the disk.
`BenchmarkHolder` does all that a holder does but use the network, one step after the other: it checks a bundle, syncs it alone, joins it, and codes its parts for 32 nodes.

| the machine | attempts a second | MB/s | `dd`, syncing each 129 KiB, MB/s | µs of CPU for each attempt |
|---|---|---|---|---|
| fairly quiet | 149,000 | 153 | not run | 5.5 |
| its disk shared with other work, in turn | 92,900, 78,600, 77,500 | 96, 81, 80 | 107, 92, 103 | 7.4, 7.6, 7.3 |

So one sync after another is the limit, and a holder reaches 77 to 89% of it. The target takes a third of that disk and a fifth of a core, without TLS. Joining and sorting are 37% of the CPU, and writing 24%. We left it at that.

## What the simulation needed

In a healthy cluster every bundle is on all three holders, and is needed for a few seconds only. A holder that is wrong about its disk does harm only if more disks are lost within those seconds.
So we added two things.

- **A starved holder.** Its copies are dropped, and often all fetches too, while the others stop, lose a disk or have a bundle file garbled.
- **A count of copies.** About twice a second the world takes what each disk has synced, and checks that each bundle after the cut is on a majority of its holders. A node that has lost its disk is excused until it says that it is ready.

| plant | found at seed | by |
|---|---|---|
| `bundle-acknowledged-unsynced` | 10 | the count |
| `bundle-deleted-before-the-cut` | 9 | the count |
| `holder-whole-at-once` | 22 | the count |
| `bundle-deleted-before-its-time` | 7, with groups and starved holders in every seed | the count |

The last was first missed in 60 seeds. A deletion is not durable, so the copy of the disk still had the bundle. The count now asks the running node too.
It also first took about a third of a long run's CPU, since a log that is not cut only grows. It now rests for 2 ms after each bundle.

The count also finds `group-dropped-early`, at seed 3 with groups in every seed. It did not find a leader that is content with a majority of the old holders during a move, in a search of under five minutes. That plant was dropped.
