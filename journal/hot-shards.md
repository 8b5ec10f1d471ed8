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

## What fell short
- With slow thinkers in the queue a round is longer, and attempts rise to 9.5 and 9.8 (`hot-mixed`). When all think for 20 s, a hold of 6 s saves little: 256 attempts an accept, one in eight of them `not_your_turn`.
- Three or four writers race until one has lost eight times, which in fake time came to as much as four of their short rounds.

# Second pass: let the forced attempts race

The figures above are for the design up to `888ab51`, called "old" here. It missed in four places: 8.2 attempts an accept beside the whole peak, 9.5 to 9.8 in `hot-mixed`,
`hot-moving` 6 to 11% slower than a race, and one pair of runs with other agents' commit p99 at 1.9 times.

## The cause
300 waiters who must each be answered every 6.45 s make 46 attempts a second, whatever the queue does. So attempts per accept fall only if the shard moves faster.
And those 46 were all sure to lose: each began in the middle of someone else's turn. Served at the start of a heat, up to 0.1 s early, they are lanes that cost nothing.

## Designs
`8f963d8`, `1b946d7` and `3ade846` have them all, chosen by variables in the environment, and `2fc1821` keeps one. The figures are from `TestModel` in those commits: the real queues in fake time,
with a fixed 0.7 ms for each hop, as means of six seeds. It gave the old design's measured figures to within a few percent. Each cell is accepts/s, then attempts per accept.

| design | `hot` | `hot-mixed` | `hot-moving` |
|---|---|---|---|
| no turns | 16.6, 171 | 16.6, 166 | 53.6, 53 |
| old | 9.3, 6.7 | 6.2, 9.4 | 46.5, 6.0 |
| a budget: each accept earns 7 attempts, and heats spend what is left | 13.4, 7.0 | 9.1, 8.1 | 49.3, 6.6 |
| the same, rejections let go later and debts kept longer | 13.6, 7.0 | 8.7, 7.7 | 48.9, 6.5 |
| much the same, reads held 0.25 s longer | 13.6, 7.0 | 8.7, 7.6 | 49.1, 6.5 |
| a budget of 12 | 15.0, 12.0 | 9.0, 12.1 | 50.5, 10.2 |
| no budget: the oldest, and reads that are due | 12.3, 5.8 | 9.0, 7.1 | 40.8, 2.9 |
| width by the queue's length, due reads do not join, heats reserve the shard | 9.3, 6.5 | 6.3, 9.0 | 48.6, 6.5 |
| width by the queue's length, due reads join, heats reserve the shard | 12.1, 5.8 | 8.1, 7.7 | 49.0, 6.4 |
| the same, heats reserve nothing, alone after two rounds | 12.4, 5.8 | 9.4, 6.9 | 49.8, 6.5 |
| **nearly the same, alone after 1¾ rounds** (on new seeds) | 12.1, 5.8 | 8.6, 7.3 | 49.8, 6.8 |

Rows differ in minor settings too, as each was built on the best before it. The eighth and ninth differ only in whether due reads join, and that is most of the gain.

- The budget is the neater idea, and it lost. It spends all that it is allowed while the shard is quick, so a slow thinker's turn finds nothing saved. It also needs state that a formula does not.
- Longer holds bought 1%, out of the second that lets a read ride out a failover.
- Going alone after two rounds is faster, but waits reached 2.3 rounds. After 1¾ they reach 2.0.
- One more free hold in the formula gave `hot-moving` 50.6, but a steady 100 writers then took 8.4 attempts an accept, against 7.5.
- Two special cases went. Heats now also run when thinking outlasts a hold (40 writers who think for 10 s: 0.13 accepts/s at 20 attempts, against 0.10 at 26), and being overdue replaces the count of ten heats.
- Reasoned, not built: starting the next heat when a commit is sent rather than when it is accepted would save a Raft round in each turn. But a read that overtook the commit would waste its lane, and only a guessed delay could prevent that.

## Wrong guesses
- *Wider heats would catch up with a race.* Twelve attempts an accept gave 50.5 against 53.6. A heat also waits for news of the accept, and short queues cannot fill it.
- *The crowd is the queue.* The crowd leaves out those whose first rejection is still held, which in `hot-moving` is about half. So writers were overdue far too soon, and the first new design was slower than the old (43.3 accepts/s).
- One batch on real processes was thrown away: an edit had been lost from the build, and every turn went alone.

## On real processes
Alternately, on seeds that had not been used for tuning, at a load average of 10 to 40 on shared cores. Every history was checked, with no violation.

| | accepts/s | attempts per accept | longest task, s |
|---|---|---|---|
| `hot`, old | 8.8, 9.3, 9.3 | 7.0, 7.1, 6.6 | 36, 34, 34 |
| `hot`, **new** | 11.7, 11.9, 12.3 | 5.8, 5.7, 5.6 | 55, 53, 49 |
| `hot-mixed`, old | 6.2, 6.2, 6.2 | 9.3, 9.6, 9.4 | 56, 61, 57 |
| `hot-mixed`, **new** | 8.5, 8.5, 8.9 | 7.5, 7.4, 7.2 | 71, 68, 64 |
| `hot-moving`, no turns | 47.4, 50.3, 50.6 | 53, 53, 53 | 36, 37, 37 |
| `hot-moving`, old | 46.2, 46.7, 48.2 | 6.1, 6.1, 6.0 | 11, 11, 11 |
| `hot-moving`, **new** | 48.5, 50.6, 51.8 | 6.7, 6.8, 6.8 | 16, 12, 13 |
| `hot-several`, old | 17.9, 18.1, 17.8 | 4.4, 4.4, 4.4 | 20, 19, 19 |
| `hot-several`, **new** | 17.1, 18.2, 17.9 | 3.9, 3.9, 3.9 | 20, 19, 19 |
| `hot-mild`, no turns | 761, 750, 766 | 3.7, 3.7, 3.6 | 5.4, 5.5, 4.4 |
| `hot-mild`, **new** | 745, 756, 760 | 3.4, 3.5, 3.5 | 2.7, 2.4, 2.4 |

`hot-moving` is level with the race here, and 7% behind it in the model. The model's race is not slowed by its own 2,700 attempts a second, and the real one is. On idle, faster servers the race may lead again.

The price is evenness. In `hot` the longest wait went from one round to two, and Jain's index over 70 s from 0.97 to 0.99 down to 0.72 to 0.75: writers won 1 to 14 times each, where all had won 2 or 3 times.
We took that for a third more accepts and a sixth fewer attempts, since two rounds is the stated bound. Fairness now costs about a quarter of a race's accepts, down from 42%.

## Other agents' p99
Runs one after another could not answer this. At a quarter of the peak, with the load average between 26 and 56:

| others' p99 alone, ms | with the hot shard, new | its accepts/s, attempts | with it, old | its accepts/s, attempts |
|---|---|---|---|---|
| 13 / 14 | 33 / 37 | 10.2, 6.7 | 51 / 90 | 7.2, 8.5 |
| 37 / 50 | 25 / 28 | 11.0, 6.3 | 103 / 278 | 6.2, 9.5 |
| 237 / 421 | 123 / 301 | 7.6, 8.2 | 53 / 126 | 7.1, 8.4 |
| 664 / 876 | 77 / 211 | 8.7, 7.4 | | |

The first pair is over the bound, but the runs alone differ among themselves sixty times over. So we ran the two sides at the same time on the same cores, each at a tenth of the peak, where they meet the same noise.
That hides whatever one cluster costs the other in CPU, and shows what the hot shard costs inside its own.

| alone: accepts/s, read / commit p99 | with the hot shard | its accepts/s, attempts |
|---|---|---|
| 722, 23.9 / 25.3 | 712, 23.9 / 26.9 | 11.4, 6.1 |
| 723, 20.4 / 23.9 | 730, 19.2 / 21.6 | 11.4, 6.2 |
| 725, 15.7 / 17.4 | 731, 20.8 / 23.9 | 11.6, 6.1 |
| 712, 20.0 / 25.8 | 710, 18.8 / 21.2 | 11.1, 6.2 |
| 725, 12.4 / 12.9 | 730, 12.4 / 13.4 | 11.8, 5.9 |
| 723, 11.0 / 12.4 | 721, 12.4 / 13.4 | 11.9, 6.0 |

The worst ratio is 1.37. Nothing was changed for this target.

## What falls short
- On servers short of CPU turns grow longer, and attempts pass eight (8.2 above).
- `hot-mixed` has the least margin: the model gives 7.4 attempts with 2 ms a hop, and a near variant gave 8.5 with 4 ms.
- When all think for 20 s, holds still save little: 123 attempts an accept.

## The other agents' waits, settled

Beside the peak, the others' p99 had once been 46 / 86 and 987 / 1,252 ms. The hot shard was innocent: those runs were twice as long as their controls, and long runs
met [the log's compactions](log-storage.md). With those gone, three pairs of equal length gave 17.7 / 21.2, 16.7 / 20.4 and 16.7 / 20.4 ms with it, against 16.7 / 20.4, 16.1 / 20.0 and 16.4 / 20.4.

An older check ran two clusters at once on the same cores, each with a tenth of the peak and one with the hot shard too. In six pairs of 25 s the others kept 98.6 to 101% of their
accepts, and their p99 was 0.9 to 1.3 times as long for reads and 0.8 to 1.4 for commits. On the development machine, two pairs of 60 s gave 15 / 19 and 14 / 18 against 14 / 18 and 17 / 24.

## Long turns after a fault

An independent check with partitions and long pauses failed in two runs: 15 s after the last fault, writers of hot shards were still waiting, and shards had stood idle for 6 to 9 s.
A log of every turn that ran out showed why. A writer that waits 5 s for a silent node looks like one that thinks for 5 s, and "its own longest" made its turns that long for as long as it kept losing.
If it was also the first to be timed on some quiet shard, that became the shard's pace. And a commit that was refused, or whose client had gone, left its turn to run out.

| option | |
|---|---|
| ignore times that span a node's silence | Not built. With a node down for hours, no slow thinker would be timed |
| go by the latest attempt | Not built. The stuck one mostly is the latest |
| **believe a long time once a second bears it out** | A slow thinker among quick ones wastes one short turn first |

A shard's pace now starts at 250 ms at most, and rises by three eighths a step. In one run each of the same partitions, the ten longest turns that ran out were 6 to 16 s before, and 1.6 to 6 s after.
That of 6 s had two long attempts behind it.
Without faults nothing changed. In three runs of each build side by side, on new seeds, accepts/s were within 2% on `hot`, `hot-mixed`, `hot-several` and `hot-moving`, and every slow thinker still won.

# Third pass: planners who share a plan

An input changes every 0.1 s. Planners read it, think for 0.15 s and write one common plan. In 25 s four planners landed 7 to 15 commits, and sixteen landed one or none.
`planners_test.go` plays this on three nodes in simulated time, where four landed 8 and sixteen none.

## The causes

Only a guard on the input lets such a planner win, and a guard takes eight losses. There were four faults.

1. Ten or more planners make the plan crowded, so each was given turns on it. Those turns guarded nothing and were sure to lose. Three wasted turns cost a waiter its place,
   and with it its count of losses, so nobody ever got to eight.
2. A loss was reported with its stale inputs only if the plan was not stale too. Beside writers who keep the plan moving, a planner's input was hardly ever heard of.
3. A planner that read the input first was held at the plan, and its input went stale during the hold. So turns did harm even with an input that changes slowly.
4. A guard went to whoever came first after the input's rest, which is a lottery.

## The change

`a3e2cbf` reports stale inputs with every loss that it reports, and counts losses on inputs by themselves. Such a loss wastes no turn, and after three in a row a waiter gets no turn without a guard.
An input on which a writer of a hot shard has just lost is hot too, so the hold comes at the attempt's first read. Writers of one shard take guards oldest first.

These are the planners' accepts in 25 s of simulated time, from one run each. The planners read the input first.

| the input changes every | 4 planners | 16 | 48 |
|---|---|---|---|
| 0.1 s, before | 8 | 0 | 0 |
| 0.1 s, **after** | 8 | 8 | 8 |
| 0.4 s, before | 108 | 27 | 32 |
| 0.4 s, **after** | 105 | 104 | 104 |

In 75 s each of sixteen planners now lands one or two commits. Beside twenty other writers of the plan, four planners landed 1 commit in 30 s before, and 9 after, two or three each.
The input's writer made 242 changes in 25 s, against 249 when no guard was ever given.

Reasoned, not built:

- Keeping a waiter's losses when it loses its place would mend the first fault alone. The plan would still be reserved nearly all the time for planners who cannot win, which shuts out those who can.
- A larger share of the input's time for a larger crowd would land more. But then anyone could slow an input's writers by adding readers.

## On real processes

`3862369` and the new build each ran five clusters side by side, for 25 s, once. Every history was checked, with no violation. The builds differ in much else.

| | accepts/s, old | new | attempts per accept, old | new |
|---|---|---|---|---|
| `hot-planners`: the planners | 0.4 | 1.8 | 24 | 31 |
| `hot` | 10.6 | 12.1 | 6.4 | 6.0 |
| `hot-mixed` | 9.8 | 12.2 | 6.6 | 5.8 |
| `hot-several` | 17.8 | 17.9 | 4.0 | 4.1 |
| `hot-reader`: its readers; its writers | 0.3; 12.3 | 0.3; 12.0 | 15; 1.1 | 15; 1.1 |

Eight of the sixteen planners landed nothing with the old build, and none with the new. They land more than in the test because the swarm's think times vary, so a quick attempt sometimes fits between two changes.
`hot` and `hot-mixed` have no inputs, so this change cannot be what moved them. Those runs are shorter than a round of their queues, and say nothing of fairness.

Planners who wait for a guard now race, where the turns had held them, so they make more attempts: 54 a second against 10. Holding them would save those, and lose the accepts that come by luck.

## The figures before ba61e43

The docs now have runs of ba61e43. Those agree with these, except that `hot-several` took 4.3 attempts an accept and `hot-planners` 38, in one run each. The leader's death, `hot-slow`, `hot-reader`, most races and the runs beside the peak were not repeated.

Three nodes on one busy AMD EPYC machine, with syncs on and every history checked. Ranges cover all runs.

```sh
readgate up &
readgate swarm --workload hot --duration 70s --warmup 5s --check
```

| workload | accepts/s | attempts per accept | longest task | without turns |
|---|---|---|---|---|
| `hot`: 300 writers who think for 0.1 s | 11.7 to 12.3 | 5.6 to 5.8 | 55 s, about two rounds | 15 to 16 accepts/s, 170 attempts each; some never win |
| `hot-patient`, with `--timeout 60s` | 9.4 | 1.9 | 68 s, counting the wait after the run's end | |
| `hot`, with the leader killed | 12.5 | 5.8 | 87 s; no gap in accepts above 0.16 s | |
| `hot-mixed`: slow thinkers and walk-aways | 8.5 to 8.9 | 7.2 to 7.5 | 71 s for the slow and 67 s for the quick, about two rounds | |
| `hot-slow`: all think for 10 to 30 s | one in 11 s | 123 | longer than the run | |
| `hot-several`: two of five shards | 17.1 to 18.2 | 3.9 | 20 s | |
| `hot-mild`: about three writers a shard | 745 to 760 | 3.4 to 3.5 | 2.7 s | 750 to 766 accepts/s, 3.7 attempts, 5.5 s |
| `hot-moving`: three shards, others every 30 s | 48.5 to 51.8 | 6.7 to 6.8 | 16 s | 47.4 to 50.6 accepts/s, 53 attempts, 37 s |
| `hot-reader`: its writers | 12.6 | 1.1 | 2 s | 12.8 to 12.9 accepts/s |
| `hot-reader`: its readers | about 4 each in two minutes | 27 | 40 s | none ever wins |
| `hot-planners`: 16 who write one plan, and read an input that changes every 0.1 s | 1.8 | 31 | 22 s | |
| `hot-blind`: 20 blind retriers | | one attempt a second each | | 136 a second each |

Rows with a range are from three runs, and the others from one.

### Beside other load

Three alternating pairs of 60 s, of [`peak`](../internal/verify/swarm/README.md#shipped-workloads) and `hot-peak`, on [the quiet machine](../docs/performance.md#on-one-machine). Every history was checked.

| | without the hot shard | with it |
|---|---|---|
| its accepts/s | | 10.3 to 10.6, and no writer starved |
| its attempts per accept | | 6.3 to 6.5 |
| the other agents' accepts/s | 7,082 to 7,170 | 7,123 to 7,171 |
| their p99 read, ms | 16.1 to 16.7 | 16.7 to 17.7 |
| their p99 commit, ms | 20.0 to 20.4 | 20.4 to 21.2 |
| the p99 of those who only watch the shard, ms | | 20 to 23 |

The peak alone makes no shard hot. A slow cluster lengthens every turn, and attempts rise with it: at a quarter of the peak they were 6.3 to 6.7
while other agents' reads took 25 to 33 ms at p99, and 7.4 to 8.2 while those took 77 to 123 ms.
