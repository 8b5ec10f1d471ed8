# Tombstones in hash-addressed files

## The problem
A cluster must remember every used key and every pruned name. At the peak that is 16,000 tombstones a second, and 41 billion in a month. They were records in Pebble, of about 20 bytes.

With a week's worth put in place, three nodes on 7 cores made 1,088 of 6,000 attempts a second, at 7,000 µs an accept against 719. Pebble keeps one filter block for each table, of up to 7 MB.
Those above the last level came to 1.4 GB, and its cache was 322 MiB. So each attempt read and checksummed 14 MB, under the replica's lock. With Pebble's filters off it made 4,349, and 2,876 with the tables out of the page cache.
A start spent 80 s filling a Bloom filter that ended up all ones.

## How few bytes
A tombstone only ever causes a refusal, so a fingerprint will do. Telling n of them from new IDs with an error of ε takes log₂(1/ε) bits each.

| choice | bytes at a month | new names refused | |
|---|---|---|---|
| 128 bits, sorted | 13 | none | over the target of 8 |
| a fixed ε of 10⁻⁶ | 3 | 700 a day | Its width must grow with n, so it depends on how a replica has filed its marks. Replicas would disagree. |
| **a fixed 62 bits, in Elias and Fano's code** | **5.10 measured; 5.76 at a day** | one in 50 billion | The same on every replica. The code drops the bits that sorting makes needless. |

Replicas can still differ on a false match, for the seconds in which one has shrunk a pruned session and another has not. Keys get their tombstones when they are decided, so for those they cannot.
That also let outcomes be dropped unread.

## How few reads
We wanted one read for a lookup, bounded memory, and few bytes written. At a month those cannot all be had. One read means one file for each hash, so all that memory cannot cover must be merged into it.
With n times as many marks on disk as a merge brings, each is written n times. The default memory has filters for 81 million marks, so n is about 250 at a month. These are by arithmetic:

| files to read | bytes written for an attempt, at a day | a week | a month | a year |
|---|---|---|---|---|
| always 1 | 90 | 610 | 2,600 | 31,000 |
| **1 up to n = 32, then 2** | 90 | 110 | 230 | 800 |
| a file for each doubling, as in a plain LSM tree | 4 reads | 6 | 8 | 12 |

Small merges of young runs add about 50 bytes. Appending to buckets in place would write a page for about 16 marks, or 500 bytes an attempt, and the files could not be copied or checked as wholes. We did not build it.

What makes up for the second read is that an attempt now needs one lookup, and not two. A session's record lists its keys. If its name has no tombstone of any kind, that list is complete, and a key that is not in it is new.
A long-lived session looks up its name once, and then only keys. So an attempt reads one page for the first four days of an epoch, and two after that.

Whichever shelf has the most young marks is merged first. That staggers the partitions by itself, and the average shelf is then half full, so a merge brings twice its share of the memory.

## What a read costs
The first version read its pages as it needed them, and opened the file each time. We expected 25 µs for a page from the disk. On a virtual machine it is the sleep and the wake-up that cost:

| one page of 4 KiB, not cached (two runs) | µs of CPU | µs of waiting |
|---|---|---|
| open, `pread`, close | 71, 73 | 139, 154 |
| `pread` | 76, 47 | 232, 92 |
| `O_DIRECT` | 63, 44 | 136, 80 |
| ask for 2 ahead, then `pread` | 41, 29 | 81, 56 |
| **ask for 8 ahead, then `pread`** | **20, 12** | 33, 18 |
| Linux's asynchronous I/O, 8 at a time | 11, 10 | 25, 19 |

Asynchronous I/O would gain another 5 µs, for raw system calls that the simulation could not run. So a commit calls `readahead`, and begins after the rest of its batch has been parsed; old runs stay open.
The plain version is `b894714`, and the change `56d39d7`. On a busy machine, one run each with a cold month gave 1,032 and 1,003 µs an accept, which is within its noise.
Fetching at a session's first read would hide the wait too, but not for keys, and would be wasted on sessions that never commit. Commits over MCP still read as they need.

## The result
`bench/age` at `7c8e5fe` on a quiet machine of 32 cores, with 12 for three nodes: `peak-tasks` at 8,000 attempts a second on 80,000 shards, for 20 s, in turn, and checked.
The month had 41 billion tombstones on each node. They were 9.9 GB of distinct files, shared by hard links and dropped from the page cache every second. The host may have cached them.

| | µs an accept | p99 of reads, ms | of commits | ready in |
|---|---|---|---|---|
| new | 783, 744, 730 | 15, 9, 10 | 26, 13, 15 | 0.6 to 0.9 s |
| a month, cold | 748, 723, 899 | 34, 20, 18 | 103, 49, 42 | 0.3 to 0.5 s |

The medians are level. The third pair gives 81%, and in its old run the machine waited ten times as long for its host's CPUs. Single pairs on a busy machine gave 85% before the reads were overlapped, and 88% after.
A profile there puts lookups at about 5% of the CPU. An attempt read 1.6 pages, since a rejected session's name is not looked up again.

The waits are not level: a batch stands still while its slowest page comes, and its reads with it. That has [since changed](#with-each-commit-in-a-batch-of-its-own).
Runs this short prune nothing and meet no merge of a whole shelf, so the bytes written above are still arithmetic.

## Resets
A fingerprint may belong to two names, so a reset must not remove it. Nor may a second fingerprint say "usable again": a false match would be a wrong accept. So a reset leaves a revival with the name's whole ID, which the next pruning deletes.

| when to make one | |
|---|---|
| if the name has a tombstone, looked up as the reset is applied | It reads the disk under the lock, on the log's path. |
| if the gateway's view said so | A cutoff can come between the view and the reset. |
| always, for good | A launcher that resets every name would fill the database again. |
| **always, and the collector drops those that override nothing** | One lookup for each reset on each replica, in the background. |

A wrong guess: we thought that a reset need not know of the tombstone at all, since the state has every read since. But a commit in flight from before that reset must not be judged by those reads alone.
An old test pointed to that. A revival therefore has its position, and no view from before it is given.

## Durability and damage
A second log for new marks would need its own syncs, and an order with the checkpoints. So pending marks and the list of files are records of the partition's checkpoint. Old disks, copies and power cuts then need no code of their own.

On damage we could have dropped the replica and copied it again. That moves 850 MB for a page, and two replicas with different bad pages would each erase the other's only source.
A hole loses only a range. Replicas merge at their own times, so it is filled by range and not by file. The catch is that a peer may still have the record of a session which the damaged replica has buried; it has to count those too.

## Checks
The simulation has pages of 128 bytes, so that seeds reach every kind of merge. Each audit compares every node's tombstones with the keys that agents saw accepted.
Mending hid a planted bug that deleted files too early, since peers made up for the loss. A run now fails if a node loses tombstones on a sound disk.

A directory of format 6 with 52 million tombstones, in 904 MB, was killed twice while it migrated. The third start took 19 s and 28 s of CPU on a busy machine, with 690 MB of memory, and the next 0.4 s. That left 313 MB.
That trial found two things. Pebble kept all 904 MB after the records were deleted, so the migration now compacts it.
And 1,000 keys that the trial had put in with no list of their sessions were accepted again. Format 6 cannot make such a state, but its small clusters never relied on that, so an upgraded partition looks up every key of epoch 0.

## With each commit in a batch of its own
Since `f759045` a commit that waits for a page holds up nothing else. These are six pairs at that build, three of them with the filter of heads, on a quiet machine.
They ran for 9 s on 40,000 shards, with 3.3 GB of distinct files. More attempts are rejected there, so an accept costs more than above.

| | µs an accept | p99 of commits, ms |
|---|---|---|
| new | 1,114, 1,100, 1,046, 1,071, 1,082, 860 | 81, 19, 20, 18, 20, 15 |
| a month, cold | 1,188, 1,051, 1,127, 1,084, 985, 1,052 | 50, 20, 23, 19, 15, 17 |

The waits are now level. A month makes 97% of a new cluster's accepts for each core over all six, but **82% in the last pair**, in whose run the machine waited a hundred times as long for its host's CPUs.
The older build was not run beside these, so the smaller files may explain some of the gain.
