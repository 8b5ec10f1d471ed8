# How many cores a node uses

## The problem

Twelve nodes on one machine took twice the CPU of three. Their profile had 27% in Go's scheduler and its monitor thread, and they switched threads 118,000 times a second.
Each node needed 0.6 cores and had four, the least that the governor gave, because a collection on fewer [holds up requests](soak.md#the-tail).
Every hand-over between goroutines woke a thread.

## Options

Single runs of the peak on 12 nodes, on the development machine.

| cores for each node | µs an accept | switches/s | p99 read / commit, ms |
|---|---|---|---|
| four or more (`a4e9af4`'s governor) | 1,044, 924 | 118,000, 124,000 | 13 / 30, 11 / 29 |
| one | 706 | 58,000 | 20 / 47 |
| two | 793 | 94,000 | 12 / 29 |
| **two, and four around a collection** | 852, 877, 876 | 94,000 to 97,000 | 12 / 29 |
| that, polling and writing queries every 5 ms | 801 | 83,000 | 15 / 45 |
| that, with 1 ms of slack on timers | 832 | 75,000 | 12 / 29 |
| that, with blobs synced every 12 ms | 853 | 92,000 | 11 / 30 |

One core is cheapest, but a flush or a checkpoint then takes it for 10 ms at a time. More slack would also delay taking a core back from a sync, which matters with two.
The last three rows were switches in a scratch build, and were not committed.

## What it gained

[On the quiet machine](measurements.md#e07b84c-against-a4e9af4) twelve nodes take 8% less. Three take the same as before, since each needs 1.6 cores there and gets three or four.
On the development machine, in an hour when the peak cost 480 to 530 µs, three nodes ran on two cores each and took 403 and 408. An hour later, at 660, there was no difference.
With 1.5 ms added to every sync, six nodes took 697 µs against 778 on four cores, and 3 to 4 ms more at p99. It has not run on separate machines.

## Wrong guesses

- **"A collection starts at about 95% of its room."** With a margin of a sixteenth it had twice begun already, and the call to add cores then waited 350 ms for its end.
  Go may start at 70%, so that is when they are added now.
- **"Use during a collection says nothing."** A heap that refills in half a second is always near one, and stayed on four cores. Ten busy samples in a row now count anyway.
- **"Profile-guided optimisation is free speed."** In four runs side by side it took 459, 457, 484 and 579 µs, against 425, 473, 511 and 519. It adds 25 s to a build, and was not kept.

## All cores for a collection

Once the caches had filled, the peak missed its limits on a slow host: most seconds had a p99 of 15 / 18 ms, and one in five had far more. In an execution trace of 40 s, every batch that took over 22 ms
fell in some node's mark phase. That lasted 220 to 490 ms for 1.5 million objects, and left three of the four cores to a node that needed over two.

Go's own start cannot be met with more cores, since it is known only to within the last 30% of the room. So the governor begins the collection itself when an eighth is left, which makes them a little more frequent.
A scratch build drew the number of cores at random for each collection, so that all options met the same host in one run of 200 s. Cells are means, and reads are those of the collecting node.

| cores | collections | marking, ms | reads over 20 ms | over 30 ms |
|---|---|---|---|---|
| 4 | 19 | 548 | 6,163 | 2,109 |
| 5 | 15 | 387 | 2,135 | 340 |
| 8 | 18 | 192 | 2,556 | 681 |
| **all 12** | 14 | 132 | 1,375 | 235 |
| 4, with the nodes on 8 cores at 0.9 of the peak | 21 | 483 | 6,853 | 3,880 |
| all 8, likewise | 17 | 241 | 4,819 | 2,624 |

It cost no more CPU. On six cores that host was overloaded either way. [An earlier try](speed.md#lost) at the same idea had lost, when each small change still made garbage of a whole body.
A heap that refills in under a second cannot be timed by samples 100 ms apart, and is left to Go.

## The pace at high load

At three times the peak the scheduler was 4% of the CPU, so rounds were cheap, but a read waited two of them. The leader now leaves only the time that each node needs to gather 200 operations.
With 16,250 agents at 3.25 times the peak, p99 went from 33 / 160 ms to 22 / 83, at 429 and 411 µs; at 2.5 times, from 18 / 51 to 16 / 38. Each is one run.
In another run at 3.25 the node's own histogram had 99.3% of commits within 25 ms. The rest of that wait is the swarm's timetable, which at that load leaves 43 ms for eight reads in a row.

## Each piece on and off

These are closed-loop runs of about 10 s on a quiet machine (`bench/compare --quick --loads 2`, at a quarter to 0.3 of the scale). The variants of one table ran at once, each on cores of its own,
and changed cores between rounds. So compare only within a table. The switches were in a scratch build, and were not committed. Cells are µs an accept.

### Slack on timers, and cgo

| build, on 5 cores | mean of eight rounds |
|---|---|
| with cgo, and 250 µs of slack | 1,116 |
| with cgo, and Linux's own 50 µs | 1,175 |
| without cgo, as released, which had no slack | 1,177 |

So cgo neither costs nor saves Pebble anything that shows, and the whole difference was the slack. A build without cgo now sets it on all threads. Its nodes had about 120 MB more resident, since Pebble's memory is then in Go's heap.

| slack, on 4 cores | three rounds | read p50, ms | with 10 agents: cores used | read p50, ms |
|---|---|---|---|---|
| 50 µs | | | 1.8, 1.8, 1.8 | 3.5, 2.5, 2.5 |
| 250 µs | 1,088, 949, 906 | 17.7, 11.2, 10.8 | 1.5, 1.5, 1.4 | 3.5, 2.4, 2.5 |
| 1 ms | 1,082, 842, 814 | 17.0, 11.0, 10.0 | 1.3, 1.2, 1.1 | 3.3, 2.4, 2.6 |
| 3 ms | 1,001, 803, 799 | 17.7, 11.7, 10.2 | 1.0, 1.0, 1.0 | 4.1, 2.6, 2.6 |

The monitor thread is under 3% of a profile, so we had guessed that little was left. Probably a profile does not see what a virtual machine pays to set a timer and to wake a core.
In those runs the swarm had the same slack as the nodes, since it is the same program. Only nodes have it now.
We chose 2 ms, because the monitor needs two wake-ups to take a core back from a slow sync. No run had a slow disk.

| slack on the nodes alone, on 4 cores | three rounds | mean | read p99, ms |
|---|---|---|---|
| 50 µs | 925, 951, 922 | 933 | 35, 33, 27 |
| 250 µs | 928, 941, 932 | 934 | 39, 32, 30 |
| **2 ms** | 894, 870, 799 | 854 | 27, 31, 26 |
| 2 ms, without the constructor that limits malloc to one arena | 893, 881, 813 | 862 | 30, 27, 26 |

Builds with cgo once got their slack from a C constructor, since they cannot make a system call on all threads. Deleting that alone would have cost a plain `go build` the gain.
A node now sets the slack of one thread and executes itself again, which is one way for both kinds of build.

So 2 ms saves 8%. The 5% that 250 µs gained in the first table is not there, and may have come from the swarm's slack.
The one arena saves no CPU. It is there against memory that creeps up over a long run, which these runs are too short to show, so it stays.

### The governor

| on 8 cores | three rounds | read p99, ms |
|---|---|---|
| **the governor** | 837, 955, 819 | 22.5, 19.6, 18.4 |
| all cores, always | 954, 1,086, 886 | 15.1, 27.4, 12.9 |
| the governor, with no more cores for a collection | 839, 891, 800 | 21.6, 26.9, 19.6 |

It saves 11%, for about a millisecond on the median read. On 4 cores it saves 1%, and a fixed two cores for each node saved 3 to 11% more in the two quiet rounds, with a p99 of 50 ms against 32.
In two rounds in which the machine's host was short of cores, the fixed two accepted 14 and 57% more. We did not follow that up.

### More cores for a collection, and a tenth of the peak

The open-loop peak at full size, on 10 cores, for 11 s at each load. The host was short of cores in all three rounds.

| | µs an accept | read p99, ms | cores at a tenth of the peak | cores at the peak |
|---|---|---|---|---|
| **with forced collections on more cores** | 888, 946, 706 | 39, 112, 14 | 2.1, 1.8, 1.9 | 6.4, 6.8, 5.0 |
| without | 887, 977, 712 | 33, 326, 15 | 2.0, 1.7, 1.9 | 6.3, 6.9, 5.0 |

They save no CPU, and on three nodes, whose heaps are [now small](memory.md), these runs cannot tell whether they help the tail. They stay for larger clusters, whose caches still fill:
that is the case in which [they were measured](#all-cores-for-a-collection), and it was not run again.

A tenth of the peak took 0.33, 0.26 and 0.38 of the peak's CPU, and 0.38 on the development machine. We aimed for a third, and the round with the quickest host missed it.
Three idle nodes took 0.29 cores on the overloaded development machine, beside 0.47 for `3862369`, before the slack was raised. Of what their goroutines used, half was Raft's loop.

### Profile-guided optimisation, again

With the one read path: 1,003, 856 and 828 µs, against 1,082, 842 and 814 without. It was not kept. The profile was of two followers, in a run that a deadlock cut short, so it was not the best one.

## A collection is no shortage

On twelve servers with 250,000 long sessions, a gateway had 3 GB of live heap and collected every 17 s. Its reads' p99 was 250 to 2,300 ms while a quarter to a half of its cores were idle.
We first guessed that marking starved the requests. But it took only about 1 s of CPU in a profile, and in the worst five seconds the requests that got in were as quick as ever.
These are two such stretches of one gateway, before a collection and with it:

| | reads a second | admission's window, MB | waiting for it | a read's mean wait there, ms | link and ordering, ms |
|---|---|---|---|---|---|
| before | 9,136 | 33.6 | 0 | 0 | 14 |
| with it | 4,428 | 5.5 | 3,125 | 116 | 16 |

On two gateways, seven of the eight stretches in which a collection ended had a window of under half its size. Idle cores mark, so each collection can make the host look saturated, and the window then aims at 12 ms of work. A round alone took longer.
That this is what cut the window is inferred. Late requests also did, and [that was changed](admission.md) at the same time.

| option | |
|---|---|
| **Leave out of the idle share the time from when a collection is due to its end.** | The governor knows that already. It is about an eighth of the time, and at most 5 s in a row. |
| Count the idle workers' CPU as idle. | Go reports it only once the collection is over. |
| Require saturation to last longer than a collection. | A flood would go unanswered for seconds. |
| Collect on fewer cores. | That [lost](#all-cores-for-a-collection) where it was tried. |

A test has the rule. Its gain was not measured by itself.
