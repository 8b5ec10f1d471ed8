# Hot shards: hold the rejection and the read, on the leader

## The problem
300 writers who think for 0.1 s on one shard made 2,782 attempts a second for 16 accepts, 173 for each. They ignore `Retry-After` and give up on a request after 5 s.

All figures are from three nodes on an AMD EPYC machine that other work kept at a load average of 15 to 140, with every history checked and no violation found.
One batch was thrown away, because the machine ran out of memory and stalled for six minutes.

## Which answer to hold
`348965e` has all four on the same queues, and `f45afd5` takes the losers out. Workload `hot`, 70 s, two runs each.

| design | accepts/s | attempts per accept | longest task | writers who never won |
|---|---|---|---|---|
| `Retry-After` alone, ignored | 16.3, 14.6 | 172, 169 | the whole run | 8, 14 |
| `Retry-After` alone, obeyed | 11.1, 10.5 | 6.2, 6.0 | 64 s, 63 s | 0 |
| hold the read | 9.6, 9.4 | 12.7, 13.0 | 32 s, 34 s | 0 |
| hold the rejection | 9.4, 9.3 | 9.9, 9.9 | 34 s, 34 s | 0 |
| **hold both** | 9.4, 8.8 | 6.9, 7.0 | 34 s, 36 s | 0 |
| both, with `--timeout 60s` | 9.7, 9.4 | 2.0, 2.0 | see below | 0 |

It is arithmetic. A round of the queue takes 32 s, and a waiter must be answered every 4 s, so one hold leaves about nine attempts for each accept at best.
Only the two together get under eight. The read is held for a second less than the rejection, so that it can still ride out a failover: an error on a GET is fatal.
The turn goes to a read and not to a rejection, because only a read shows that the agent is still there.

The patient runs report a longest task of 61 s. In the run that we looked into, p99 of reads was at most 32 s in its last measured seconds. We take the rest to come after the run's end,
when each writer walks away from its turn and so costs a whole lease.

## What fairness costs
About 42% of the accepts: 9 a second against 16. Think times run from 50 to 150 ms, a free race is won by the quickest of hundreds, and a turn takes the mean.
Were all think times equal, it would cost nearly nothing.

That showed in `hot-moving`, which should be no slower than a race. So spare attempts now go on *heats* (`5de8116`; its parent has strict turns).

| `hot-moving`, 90 s | accepts/s | attempts per accept | longest task |
|---|---|---|---|
| no turns | 54.7, 48.1, 50.9 | 53, 51, 52 | 38, 39, 37 s |
| strict turns | 38.1 | 2.9 | 13 s |
| **heats** | 48.8, 45.2, 46.5 | 6.1, 6.0, 6.0 | 11, 15, 12 s |

Heats are still 6 to 11% slower than the race that ran next to them in time. The rest would take more lanes than eight attempts allow. With 300 writers on one shard there is
next to nothing to spare, so that workload is about as it was: 9.0, 8.6 and 8.8 accepts/s at 6.8, 7.0 and 7.0 attempts. With a random node for each request it gave 9.1 at 6.7,
with scope `commit` 9.0 at 6.9, and on six nodes 9.1 at 6.8.

Mild contention never reaches the threshold of ten, by design: 654, 604 and 610 accepts/s against 636, 601 and 653 without turns, alternately. The turn after eight losses
cut p99 of a task from 2.4 to 2.7 s down to 1.8 to 1.9 s.

## Where the queues live
Reasoned, not measured. On a replica of each shard, a commit of two hot shards would need two owners to agree, with lock ordering or timeouts, and a partition has no leader to be the owner.
On the sequencer's leader one step grants all of a session's shards. Its load does not grow with the cluster, apart from a call for each read of a hot shard, and one notice a second to each node.

Gateways send nothing for a shard that is not hot, except a notice when a commit loses on a shard that it writes, or for the third time in a row, and when such a session then wins.
The peak's rejections are nearly all single losses on popular reads. With a quarter of the peak, `readgate_hot_shards` was 0 in all of 36 samples.

## A commit out of turn waits
Rejecting it at once is simpler, but each such rejection is needless if the holder walks away, and a guard for a reader would waste its writers' plans. Waiting gave no `not_your_turn` at all in `hot`.
It has a trap: a commit that waits could be judged by reads that its session made meanwhile, and a stale plan accepted. So it first has the sequencer fix its fence.
`TestAHeldCommitIsJudgedByTheReadsAtItsArrival` fails without that. Its first version did not, because another writer made the commit stale anyway.

## Guarding a chronic loser's reads
Kept. `hot-reader`, 120 s, two runs each.

| | readers' accepts, each | writers' accepts/s | writers' commit p99 / max |
|---|---|---|---|
| no turns | 0, 0 | 12.8, 12.9 | 26 / 69 ms (first run) |
| **guards** | 3 to 4, 3 to 4 | 12.3, 12.2 | 38 / 2,313 ms, 26 / 2,503 ms |

The writers pay the 4 to 5% that the rule allows. The readers are no longer starved, but they still take over 30 attempts for each accept.

## Wrong guesses
- *The oldest waiter is on hold when a turn ends.* Not if agents think for longer than the holds last. In fake time, 14 writers who think for 10 s waited for up to 3.1 rounds.
  Keeping the shard idle for whoever has been passed over for one round gave 1.7, but cost 11% of the accepts and undid heats (0.69 think times an accept became 0.98).
  A round and a half, and not for those in heats, gives at most 2.1 rounds over 36 runs.
- *A waiter's claims can be dropped and made again at each loss.* That also dropped the idle shard's memory of whom it was waiting for, just as that writer came back: 3.6 rounds.
- *Losers can be remembered for a fixed time.* Those who give up, or win through another node, would fill the table. The time now shrinks as it fills.

## Beside the peak
The machine could not give the whole peak its cores. With 3.5 to 3.8 cores the servers managed 4,100 to 4,700 accepts/s and reads took 120 ms; the hot shard then took 3.2 and 2.7 accepts/s at 16.5 and 18.5 attempts.
These are pairs of 35 s runs at a quarter of the peak, alone / with the hot shard.

| others' accepts/s | read p99, ms | commit p99, ms | hot accepts/s | attempts per accept |
|---|---|---|---|---|
| 1,770 / 1,786 | 20 / 28 | 23 / 33 | 8.4 | 7.1 |
| 1,794 / 1,785 | 41 / 24 | 90 / 28 | 8.5 | 7.0 |
| 1,797 / 1,800 | 24 / 36 | 30 / 57 | 8.1 | 7.3 |
| 1,773 / 1,797 | 25 / 32 | 30 / 43 | 8.3 | 7.2 |

The third pair misses the bound of 1.5 for commits. The runs alone differ by more than that among themselves, so this needs a quiet machine.

## What falls short
- With slow thinkers in the queue a round is longer, and attempts rise to 9.5 and 9.8 (`hot-mixed`). When all think for 20 s, a hold of 6 s saves little: 256 attempts an accept, one in eight of them `not_your_turn`.
- Three or four writers race until one has lost eight times, which in fake time came to as much as four of their short rounds.
