# What does the roll call cost on sixty servers?

## The question
On 60 four-core servers that were offered 36,000 attempts a second, release 9 made 12,670 and 17,623 accepts a second. With its roll call switched off, the same machines made 29,839 and 29,137.
The roll call has been replaced for that reason. One machine cannot judge the new one: 32 cores cannot make the load, and loopback is never late.

**So the question for separate machines is whether the new build makes 85% of the accepts that it makes with no roll call, on the same 60 servers.**
Only if it does, a second follows: what do 120 servers hold for a million agents, also when the leader loses power?

These limits were set before the first run.

| what | limit |
|---|---|
| 60 servers with warm caches, offered 36,000 attempts a second | 85% of the accepts with no roll call. The goal is 95% |
| the median commit less the median read, at 22,000 | 25 ms. The goal is 10 |
| 120 servers: attempts a second within p99s of 100 ms for reads and 250 ms for commits | 59,000, as release 7 made. The goal is 80,000 |
| the leader loses power | accepts stop for at most 0.7 s |
| each history | no violation, with clocks declared good to 50 ms |

## The answer
**No. The build that ships made 57% and 70% of that with warm caches, and 81% with cold ones.** Release 9 had made 42% and 60%, cold and on other machines. So the 120 servers were not run, and no leader lost power.

| limit | result |
|---|---|
| 85% of the accepts with no roll call | **missed:** 22,570 and 18,459 against 32,219. An earlier build made 101% once, and 46% the next time |
| a commit's median within 25 ms of a read's, at 22,000 | met in the two runs whose leader kept its cores: 0 and -3 ms. **Missed** in the two whose leader lost a third or more: 301 and 1,964 ms. The last was the shipped build's only such run |
| no violation | no stale accept and no loss in 385 million requests, but **190 rejections that the checker calls groundless** |
| the promised p99s | **missed by the agents in every ten seconds of every run,** also with no roll call |

## The runs
There were three clusters of 60 servers with four cores, two groups and two million shards. Their agents had 28, 32 and 32 more machines. [The script](../bench/README.md#separate-machines) killed and restarted every node for each build, on the same data.
A *cold* run follows that at once, and its 420,000 agents start over 60 s. A *warm* one follows another run, and new agents start over 40 s, or 24 s at 22,000. A ramp's end offers up to a quarter more than the rate. Each row is the next 30 s, of one run.

Waits are the agents', in ms, with their delay behind the timetable. *Stolen* is the share of the leader's cores that its host withheld. Nobody chose the members' machines. **The hosts were uneven, and changed from minute to minute:** the median server lost 2 to 17%, and the worst 34 to 72%.

| build, in the order run | offered | accepts/s | attempts an accept | read p50 / p99 | commit p50 / p99 | given up | messages an attempt | stolen | needless, groundless |
|---|---|---|---|---|---|---|---|---|---|
| `40be2343`, the first register | 36,000 cold | 15,459 | 1.39 | 430 / 29,171 | 4,812 / 26,949 | 14,359 | 18.0 | 5% | 93,179, 1 |
| | 22,000 | 20,392 | 1.07 | 28 / 219 | 28 / 2,406 | 0 | 9.6 | 3% | 2,667, 0 |
| | 36,000 | 17,263 | 1.35 | 195 / 16,427 | 2,406 / 17,781 | 1,190 | 13.6 | the lead moved | 78,887, 7 |
| the same with no roll call | 36,000 cold | 31,458 | 1.11 | 78 / 1,685 | 173 / 5,313 | 0 | 8.0 | 11% | 702, 0 |
| | 36,000 | 29,333 | 1.12 | 44 / 10,417 | 50 / 25,903 | 2,810 | 7.9 | 5% | 3,399, 6 |
| *the second cluster* | | | | | | | | | |
| `19df5084`, [mended](register.md#the-first-run-on-sixty-servers) | 36,000 cold | 27,263 | 1.24 | 157 / 10,417 | 1,355 / 18,499 | 307 | 12.8 | 4% | lost |
| | 36,000 | 30,877 | 1.15 | 88 / 3,576 | 389 / 12,698 | 0 | 9.7 | 17% | 9,261, 0 |
| the same with no roll call | 36,000 cold | 23,874 | 1.36 | 430 / 18,499 | 5,107 / 25,903 | 2,510 | 9.8 | 41%, and the lead moved | 5,880, 3 |
| | 36,000 | 30,592 | 1.12 | 63 / 4,189 | 99 / 16,427 | 920 | 7.7 | 9% | 2,146, 8 |
| `19df5084` | 36,000 cold | 12,850 | 1.32 | 545 / 29,171 | 5,313 / 25,903 | 11,857 | 14.8 | 42% | 10,061, 2 |
| | 36,000 | 13,939 | 1.40 | 614 / 29,171 | 5,313 / 28,599 | 16,781 | 11.6 | 43% | 4,313, 0 |
| | 22,000 | 19,332 | 1.10 | 88 / 5,313 | 389 / 18,499 | 0 | 10.8 | 46% | 2,749, 1 |
| | 30,000 | 22,596 | 1.20 | 195 / 6,606 | 1,526 / 15,479 | 0 | 11.4 | 31% | 8,260, 1 |
| no roll call | 36,000 cold | 30,082 | 1.15 | 88 / 11,731 | 273 / 23,461 | 0 | 8.8 | 18% | 5,573, 13 |
| | 36,000 | 30,287 | 1.13 | 70 / 8,378 | 139 / 20,833 | 282 | 7.9 | 18% | 3,600, 10 |
| `a7fd80d2`, with admission's ration, fewer messages, and overloaded nodes spared | 36,000 cold | 18,762 | 1.21 | 247 / 23,001 | 3,794 / 25,903 | 15,506 | lost | about 15% | 20,403, 8 |
| | 36,000 | 20,689 | 1.20 | 173 / 16,427 | 2,406 / 23,461 | 3,231 | lost | about 10% | 9,889, 36 |
| *the third cluster* | | | | | | | | | |
| `a7fd80d2` | 36,000 cold | 13,677 | 1.23 | 614 / 29,171 | 9,435 / 34,178 | 43,586 | 13.5 | 6% | 14,829, 54 |
| | 36,000 | 24,026 | 1.14 | 123 / 14,878 | 1,685 / 18,499 | 7,863 | 10.1 | 6% | 3,310, 23 |
| | 22,000 | 19,996 | 1.07 | 28 / 763 | 25 / 2,406 | 37 | 9.2 | 2% | 551, 2 |
| `19df5084` with no roll call | 36,000 cold | 32,113 | 1.09 | 56 / 678 | 70 / 1,685 | 3,959 | 7.7 | 10% | 369, 0 |
| | 36,000 | 32,219 | 1.09 | 50 / 859 | 50 / 4,107 | 122 | 6.9 | 12% | 596, 0 |
| **`24415f60`, which ships** and spares no overloaded node | 36,000 cold | **26,096** | 1.26 | 247 / 23,461 | 2,657 / 30,349 | 11,030 | 9.4 | 7% | 3,956, 11 |
| | 36,000 | **22,570** | 1.18 | 195 / 16,427 | 2,137 / 20,833 | 768 | 9.3 | 8% | 4,608, 4 |
| | 22,000 | 18,492 | 1.15 | 173 / 13,475 | 2,137 / 19,246 | 56 | 9.2 | 32% | 2,484, 0 |
| | 36,000 | **18,459** | 1.31 | 389 / 25,903 | 4,189 / 29,171 | 10,464 | 9.2 | 21% | 4,227, 0 |

Release 9 was not run again, and the shipped build was not run with its own roll call off. What is *lost* was on a machine that we gave back without seeing that its files had not been copied.

**No roll call** is unsafe, and is three early returns. `witness.consult` returns `w.dateByRenewal(ctx)`, `witness.claimOnDoubts` returns an empty claim, and `post` in `rollcall/tell.go` does nothing.

### What was checked
All parts of a run's history were copied to one machine and checked as one, with the ramp and without `--strict`. That covers 25 of the 26 runs. The last column counts over the whole run.
No run read its shards back, so a lost commit shows only if an agent read its shard later in that run. These agents retry a commit only after a failure, so **the histories say little of the roll call itself:** those without one have no stale accept either.

The checker printed 64 of the groundless rejections. Each names a read of version 0, as in [late-ack-takes-back](bugs/late-ack-takes-back.md). Forty of the 190 were in runs with no roll call.

## Where the time goes
These are the nodes' own times, in the third cluster's first warm runs at 36,000. *Typical* is the mean of the middle half.

| step, in ms | is | limit | no roll call: typical read | commit | shipped: typical read | slowest 1% | typical commit | slowest 1% |
|---|---|---|---|---|---|---|---|---|
| admission | waiting for room | 0 | 0 | 0 | 30 | **3,220** | 25 | **697** |
| poll, tick, prepare | waiting for a core, and computing | 0 | 1.7 | 1.7 | 5.5 | 3.4 | 7.4 | 45 |
| session, heads, content, fetch, stage, own round | waiting for a replica, and disk | 0 | 1.4 | 0.8 | 2.5 | 4.1 | 37 | 137 |
| roll call | waiting for other nodes | 0 | | | | | **97** | 116 |
| link, with the group's bundle | sending | 6 | 14 | 15 | **50** | 17 | 39 | 150 |
| gather | waiting at the leader | 0 | 8.5 | 8.7 | 26 | 8.4 | 23 | 69 |
| order | disk, and the quorum | 2.4 | 5.2 | 5.3 | 13 | 4.2 | 11 | 17 |
| finish, write | computing, and sending | 0 | 2.0 | 2.1 | 21 | 34 | 6.2 | 11 |
| **in all** | | **8.4** | **33** | **33** | **148** | **3,291** | **245** | **1,241** |

**The limit** is four round trips of 2 ms, which is the least on this network, and the quickest sync. They go to the relay, its holders, the leader and a member. With no roll call a request is at 4 times that. In the shipped build's overload it is at 18 and 29.
At 22,000, with a sound leader, a typical read and commit of `a7fd80d2` each took 18 ms, and their slowest 1% took 90 and 129.

| of the servers, in the shipped build's run | median | 90% | last | the median with no roll call |
|---|---|---|---|---|
| a read's p50 and p99 | 117, 3,784 | 270, 3,979 | 358, 4,036 | 35, 161 |
| a commit's | 239, 1,015 | 303, 1,285 | 368, 1,546 | 37, 173 |
| computing, % | 23 | 29 | 34 | 20 |
| in the kernel, with the tunnel that carries all packets | 29 | 33 | 36 | 32 |
| on disk | 0.4 | 1.0 | 1.9 | 0.6 |
| stolen | 12 | 36 | 58 | 9 |
| idle | 29 | 43 | 70 | 34 |
| MB/s sent | 76 | 98 | 107 | 94 |
| an empty call, ms | 24 | 36 | 49 | 12 |
| requests that wait for admission | 776 | 1,524 | 2,202 | 0 |

So machines mostly wait for each other, and are 29% idle while requests queue. The last node in reads had three times the median's queue, and nothing else set it apart. Four of the six nodes that hold bundles lost 31 to 38% of their cores in this run.
An attempt took 2.6 ms of the nodes' CPU, against 1.8 with no roll call. Of its 9.3 messages, 2.6 were for `contents`, 1.35 for `roll_call`, 1.0 for `witness`, 0.8 for `relay` and 0.6 for `view`.

## What stands in the way
1. **Late agents become quick ones, and quick commits wait for the slowest nodes.** At 22,000 with a sound leader, 4 to 6% of commits wait for marks. In overload 52 to 86% do, for 80 to 190 ms, and many then fetch a view again. The longer attempts go stale more often.
2. **A starved leader keeps the lead.** `19df5084` made 30,877 while its leader lost 17%, and 13,939 while the same machine lost 43%. The other two members were then 54% and 37% idle, and the lead stayed for six minutes.
   With no roll call such a leader cost nearly as much, until the lead moved. But there the leader needs about 0.9 to 1.2 cores, and here 1.5 to 1.8. `Register.Hear` and `Register.Check` are a fifth of its profile.
3. **The shipped build queues requests before the cores are full.** It refused 10,000 a second while making 21,400 attempts, where `19df5084` had refused 900 at 35,100. The ration may be too tight. But those were other machines, and no run had it off, so that is only a lead.
4. **The agents' machines make much of the tail.** In the first cluster's warm run with no roll call, the nodes' own p99 for reads was under 140 ms, and the agents' was 10 s. Three of the 28 machines had p99s of 22 to 28 s and nearly all failed dials, and 24 had 200 ms or less.
   A sound one is half busy at 1,500 attempts a second, so one that loses half of its cores falls behind. That also lowers the limit with no roll call, by up to a tenth.

## Wrong guesses
- **That balancers should spare an overloaded node.** In both runs of `a7fd80d2` on the second cluster, the spared nodes grew from one or two to 19 or 20 within 40 s. Up to 17 of the rest then had all the connections that they may have.
  Without that rule no node reached its limit, and the cold run made 26,096 in place of 13,677. The warm runs were no better.
- **That 32 cores can rehearse only the script.** Forty-one nodes on one such machine found that every gateway of the first build panicked under this workload, on a resumed commit with a short body. `713a6f0b` mends that.
- **That the agents could use the admin's token,** as in the first rehearsal. An admin's requests are logged, so the script now issues another.
