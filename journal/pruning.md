# Pruning, and fingerprints that never go

Both problems showed only in long runs. Figures are from the development machine, with two clusters side by side on 8 cores each, so that
the host slows both alike. Each is one run of `peak` with a session for each task. "Work" is all of the profile over the kernel's sending of answers, which is the same in every build.

## An event for each pruned session

Up to `a4e9af4` one replica scanned its sessions, and sent an event for each that it chose. Every replica then had to load that session, to see
whether it was still idle. In the fifth minute of a soak those lookups were 7.7% of the CPU, and nearly half of them were made by commits, which catch up a bucket of the backlog.
With the default budget of 16 GiB they would have come from the disk.

| design | why not, or result |
|---|---|
| an event for each session (`a4e9af4`) | 776 µs an accept, work 7.31 |
| the same, with the sequencer's window as proof of idleness | The window of activity covers two seconds. Not built |
| sessions stored in order of time, and dropped by range | A second key for each session in every run, to save in long ones only. Not built |
| **one cutoff for a partition** | 714 µs, work 6.60, with a budget of 128 MiB |

Now every replica scans, where one did, so a cutoff takes a fifth and not a tenth. Shrinking is bounded for each round, because all partitions reach their budget together.

The sequencer had sent back a commit whose view missed its session's prune. It has to do the same for its partition's cutoff, or a lagging replica could accept what another has refused.

A model's review found two faults in the first version. The cutoff came from a sample weighed by bytes, so one session of 8,000 reads pruned all 20,000 others in a test; the share now bounds
their number too. And we had taken an old log's events for cutoffs, as they were sent longest idle first. But some can be dropped, and replicas on either side of a checkpoint then disagreed.

## The filter fills up

One Bloom filter said that a session or key was new. Its comment said that after very many IDs it "just stops helping". By arithmetic that is three to eight hours at the peak,
so it is the usual state of a real cluster, and no run had been in it. We switched the filter off to see:

| build | filter | µs an accept | work | p99 read / commit, ms |
|---|---|---|---|---|
| `c9e1210` | working | 723 | 6.05 | 41 / 71 |
| | full | 989 | 8.40 | 284 / 503 |
| two filters | working | 796 | 5.99 | 39 / 64 |
| | that of fingerprints full | 894 | 6.76 | 56 / 157 |

The simulation and other tests had the other cores, hence the waits. In the second row each new session cost two lookups on each replica, made while applying the log or settling a batch.
Pebble's `Get` never uses the filters of its last level, so each would be a read from the disk once fingerprints outgrew memory, and at 100 µs each the checkpoints would have fallen behind.

| design | why not |
|---|---|
| a filter that grows | A byte for each ID is 1.3 GB a day. It only puts the cliff off |
| Pebble's filters of the last level, through an iterator | The same memory, and one that is not cached is a larger read than the block it saves |
| **look for a fingerprint only when it matters** | chosen |

A read of a pruned name is applied to a new state, as if the name were new. That is harmless, since a view looks for the fingerprint first. A reset must look too:
otherwise a commit from before it would be judged by those few reads. A pruned state stays whole until a cutoff comes 30 s after its last event, as it may have to refuse a late reset.
What is left is two lookups for each commit, on one replica, and one for each reset, on every replica. They hold the replica's lock, so one that needs the disk still holds up the log.
The live records are bounded, so their filter is renewed. But the default budget holds 330 million sessions that ended empty, and with those it is wrong half the time.

Every table had been 8 MiB, and Pebble keeps 1,000 open. They now grow with their level. That was found by reading, and not measured.
