# Continuous backup

## The problem
A backup was one local file, so a lost site lost everything since the last one. At the peak that is 29 million attempts an hour. Nothing showed a backup's age, and nothing could go back to just before a mistake.
The target was to stay within 5 s of the cluster at the peak. [backup.md](backup.md) has what a restore must not allow, and all of that still holds.

## What is sent
At the peak about 7,000 commits a second each write 15 KB. Nine in ten change a few hundred bytes.

| option | bytes a second | verdict |
|---|---|---|
| follow the public feed, and GET each version | 105 MB, in 7,000 requests, by arithmetic | Not built. It also lacks keys and tokens. |
| copy the Raft log | | Not built. Most of it is reads, it lacks the blobs, and it would tie backups to the log's format. |
| **the record of commits, with each version as its replica stores it** | 5 MB after Zstandard, measured as 640 bytes an attempt | Built. |

By arithmetic, four fifths of that are the rewrites, which no delta can shrink, so this is near the least that can be sent.
A stored version carries the checksum that its gateway made. A restore therefore tests content against the commit itself, and not against what some later step computed.
In one profile at 0.6 of the peak, making segments took 3% of one node's CPU, and the follower 0.18 cores.

Retired epochs are not taken from the record, though it has them. A retirement is 256 events, and a restore to a position among them would retire half an epoch. The table of tokens changes in one commit, and says the same.
Settings have no position, so each segment carries them. That [was not enough](bugs/restore-brings-old-settings.md).

## No index and no lock
We did not build a manifest or a lease. Both need conditional writes, which S3 servers support unevenly, and both add states in which a follower can be killed.
Now the names are the index. Two followers write overlapping segments with the same commits, and a restore takes any cover.
The price is a listing. Three days are 260,000 names, or 260 requests to S3, before a restore starts. The follower lists only from its newest base.

The cluster's ID cannot say whose place it is: all clusters that are founded from one secret share it. So the first follower has the cluster draw a lineage, which no backup contains.
A copy of the disks shares even that. So each request for a segment names the last commit, with a hash of its session and time, and a cluster that made no such commit refuses.
Two copies whose followers start at the same instant, from the same segment, were both let in [at first](bugs/two-followers-one-place.md).

## The restore reads backward
| option | needs | verdict |
|---|---|---|
| load the base, and commit every change again | as long as the cluster took to make them | Not built. |
| apply the segments in order, in the command | room for all content, and it builds every version | Not built. |
| **read the newest segment first** | only deltas that still lack their base | Built. Each shard is built once, and goes straight to the cluster. |

We have not timed a full-size restore just before a base is due, which reads five times as much as one just after.
Versions that a later whole one has replaced are never built, so only their archive's CRC checks them.
`restore --verify` has a second witness: it replays from each base to the next, which the cluster gave whole, and compares the two.

A base is due when the segments have four times its size. At the peak that is about every 15 minutes, and a base takes 12 s.
The rule adapts as bases grow, which they do by 8 bytes for each key: 5.5 GB a day at the peak, until epochs are retired. **So a month's storage and restore time are bounded only if epochs are retired**, as a node's disk is.
The next step would be to store keys in objects of their own, which bases share. That would cut the storage, but a restore must still load them all.

## Figures
`go run ./bench/restore --compare 10s --duration 24s` at dee8a9ab: three nodes on 12 of 32 AMD EPYC cores, 200,000 shards, a folder on the same disk.
The host took CPU from the first two runs: their cores waited 777 and 256 s in all, and the third's 21 s.

| | run 1 | run 2 | run 3 |
|---|---|---|---|
| lag, median / most, in s | 0.88 / 1.84 | 0.76 / 1.35 | 0.69 / 1.24 |
| catching up on 13 s of the peak, in s | 3.8 | 3.5 | 2.5 |
| the nodes' CPU without / with the follower, in s | 87.0 / 88.7 | 72.9 / 77.2 | 68.7 / 62.1 |
| commits' p99 without / with, in ms | 1,860 / 545 | 136 / 71 | 15 / 12 |
| the first base, in s | 17.2 | 13.6 | 12.1 |
| a restore to a time / a position, in s | 15.1 / 15.7 | 14.9 / 14.9 | 14.4 / 13.5 |

The run without the follower always came first, right after the seeding. So these show only that its cost is within the noise.
With a segment every second, the median lag cannot be under 0.5 s. `--interval` trades that against requests, which S3 charges for.

## Faults
These ran on a busy machine, with SeaweedFS 4.18 on loopback, 1,500 to 10,000 shards and 0.05 to 0.4 of the peak. A restore of 5,000 shards took 1 to 3 s.

| run | most lag, in s | result |
|---|---|---|
| 42 kills of the follower, at `--interval 200ms` | 7.8, while agents waited 22 s | both restores right, but [a gap](bugs/follower-resumes-at-its-base.md) |
| after that fix: 35, 79 and 42 kills | 3.5, 3.8 and 0.7 | right. Only the last came to a second base, which its segments matched |
| 60 kills, with `--keep 22s` | 0.5 | Four bases were taken and two dropped. One restore was right. The other was rightly refused, since we had asked for a moment 37 s back |
| its node killed, and 7 kills | 1.8 | right |
| its node paused, of six | 5.6, while agents waited 17 s | right |

Four times in those runs, a PUT straight after a GET got `unread_target`. With twenty such agents on overloaded nodes that were paused at random, that befell 1 of 6,250 commits, and 19 of 4,107 at 42a5c23.
A trace of the one showed that its node had stalled, which left its arrival in doubt. That is one of [the needless rejections](../docs/design/delivery.md#needless-rejections).

A follower that starts reads back the newest base and its segments before it takes another. So one that never lives that long takes no base, though its segments go on.
To take the base first would mend that, but damage in the segments before it would then go unreported. It [has since been mended](bugs/restarted-follower-takes-no-base.md).

## Wrong guesses
- We resumed from the newest object of either kind, [which left a gap](bugs/follower-resumes-at-its-base.md). Only random kills found it.
- We first chose the base for a time by its name. That time is from the follower's node, and commits are dated by the leader. A slow clock there would have restored the very commit that the operator wanted gone. A time is now looked for among the commits.
- The S3 library takes `io.ErrUnexpectedEOF` from a stream for its end. A node that died during a base could thus have published half of one. We found that by reading the library.
- We chose minio-go over gocloud.dev without building both. A folder needs our own syncs anyway, and minio-go brings no cloud SDK into the binary.
