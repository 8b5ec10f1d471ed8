# Serving reads in batches

## The problem

At `6b01f96` an accept cost about 870 µs on the quiet machine, and the profile was flat ([speed.md](speed.md)). Sending answers, which any
server must do, was a sixth of it. The rest was mostly two things that no one function shows: waiting for memory, and waking threads.
A node moves 300 MB of bodies a second through its caches, so whatever a request touched before its round of Raft is cold after it:
its goroutine's stack, its connection, its parser. And an eighth of all samples were in the kernel, switching to or waking a thread.

## How it was measured

These are single runs of the peak, 14 s after 10 s, on a machine with other work on it. One binary gave 1,030 µs and, four minutes later, 646,
so the CPU per accept says little. The kernel's `tcp_sendmsg` does the same work in every variant and slows down with the machine,
so **its share of the profile** is the better measure: the higher, the less else there is. [measurements.md](measurements.md) has the quiet machine's runs.

| variant | share of `tcp_sendmsg` | µs per accept | read p50 / p99, ms |
|---|---|---|---|
| `6b01f96` | 15.2, 15.8 | 1,161, 1,212 | 9.2 / 27, 13.4 / 36 |
| ledgers, and our own poller with a goroutine for each connection (`25a5a5d`) | 16.3, 16.8 | 1,166, 1,211 | 10.2 / 29, 14.0 / 31 |
| plain GETs in batches (`fe5b65b`) | 18.1, 18.9 | 1,030, 646 | 11.2 / 578, 5.4 / 18 |
| a backlog of sessions' events (`50bdf67`) | 19.4 | 670 | 5.5 / 16 |
| that, with 300 µs of slack on timers | 20.8, 20.5 | 568, 611 | 5.4 / 15, 5.4 / 12 |
| with 1 ms of slack | 22.6 | 584 | 6.3 / 18 |
| 300 µs, a pace of 8 ms and a blob sync every 6 | 22.5 | 547 | 9.6 / 20 |
| 300 µs, and two cores for each node | 21.2 | 570 | 9.0 / 40 |
| both of those | 22.7 | 509 | 10.8 / 50 |
| bodies as a base and edits, no slack (`b3581d7`) | 19.7 | 616 | 5.1 / 14 |
| that, with 250 µs of slack, a pace of 6 ms and reused goroutines (`ea774c1`) | 21.9 | 698 | 8.7 / 32 |

The cause of the p99 of 578 ms was not found; other work shared the disk.

## What was kept, and why

- **A poller that pauses.** Go's wakes a thread for each request as it arrives. Ours polls every half pace while there is load, and not at
  all later when there is none. It also skips the read that finds nothing, and one poll tells a whole batch who has hung up. That poll may be
  100 µs old, which is less than the time between it and the write in any case. No library that we found lets its caller pace the polls.
- **One goroutine for a poll's GETs.** A request in flight is now about 700 bytes in an array. The steps are the same functions that a lone request calls,
  and anything that would wait leaves the batch: another method, TLS, a hot shard, a remote replica, a full socket.
- **A backlog.** All three replicas applied every read as it came, at 2 to 3 µs, nearly all of it cache misses. Now they append it, and apply a session's
  events together when it is asked about or checkpointed. Applying and checkpointing went from 13% of the profile to under 10%.
- **Bodies as a base and edits.** It saves little CPU by itself. It is there because a small change used to make 15 KB of garbage on each node.
  Counting references to reuse buffers would have done the same, with a wrong answer as the price of any slip. It was not built.
- **A pace of 6 ms,** set by the commits in a batch. At 8 the p99 of a read is within 5 ms of its limit on a good day. Agents that read 500 shards in a row
  waited 14 ms for each at a pace of 6, so a load with few commits is paced at 2, [or less](#hundreds-of-reads-in-a-row).

## Wrong guesses

- **"The poller is the gain."** Alone it gave about 5%. It matters because it makes the batches.
- **"The scheduler's time is goroutines being switched."** A third of it was Go's monitor thread, which wakes every 20 µs after any system call
  that may block. Slack on timers halves that. It needs a C constructor, so builds without cgo go without.
- **"Two cores a node would save the wake-ups."** They save 3%, and triple the p99: two syncs at once take both.
- **"Short runs show the steady cost."** They do not; see [soak.md](soak.md).

## Not built

Polling on the leader's beat, so that a read waits once and not twice. On paper it lowers the longest wait by 2 ms and leaves the mean alone.
Mapping blob segments into memory, in place of the cache of bodies: segments are reused, so it needs the references counted after all.

## Later attempts

All on a slow host, where runs of the same code differ by 4%. The measure is the servers' CPU over the swarm's, whose work is fixed; two runs each.

| attempt | ratio | kept |
|---|---|---|
| as it was then | 1.79, 1.90 | |
| bodies sent every 6 ms, and synced every 12 | 1.94, 1.89, and 10 ms more on a commit's p99 | no |
| 8 ms between batches, bodies sent every 4 ms and synced every 12 | 2.00, 1.99 | no |
| three cores for each node | 1.81, 2.14, with reads at 29 to 30 ms | no |
| each node pinned to four cores of its own | 2.03, 2.02 | no |
| all confined to six cores | 1.63, 1.36 | it is the operator's choice |

So the cost of a round no longer dominates, and idle cores are dear to wake. The first two were switches in a scratch build, and were not committed.

Announcing a batch yielded the core twice, which we took for the cause of slow announcements during a collection. Without the yields (`aa9a672`) the ledger and the transport took 13.2 and 13.9% of
the CPU. With the one that lets batches share a message they took 11.0 and 10.8%, and no longer to answer. With all of them back they took less still, but both runs had a long tail.

## Hundreds of reads in a row

`peak-wide-reads` leaves an agent as little as 2.5 ms for each of 500 reads, and what it lacks is added to its commit's wait. One cluster, with the pace changed between runs of 8 s:

| pace | read p50, ms | commit p99, ms | servers' cores |
|---|---|---|---|
| 2 ms, three runs | 4.9 to 5.0 | 1,252 to 1,526 | 4.9 to 5.3 |
| 1 ms | 3.8 | 876 | 5.3 |
| **0.5 ms** | 2.7 | 413 | 6.8 |
| none | 3.0 | 367 | 6.5 |

No pace meets the limit here, probably because a round still needs its sync. But the shortest halves the time that such an agent spends reading, and we took that at its price. In three runs each, alternately:

| | read p50, ms | commit p99, ms | servers' cores | accepts/s, of 122 attempts |
|---|---|---|---|---|
| before | 4.6 to 4.7 | 987 to 1,134 | 4.0 to 4.7 | 78 to 79 |
| after | 2.4 to 2.6 | 119 to 176 | 6.2 | 66 to 68 |

Fewer are accepted, most likely because the timetable fixes the moment of the commit, so reads that end sooner are older by then.

The first rule (`d8516ad`) went by operations for each commit. That also hurried a load of reads alone, and the test that reads share rounds failed. The leader now also needs commits that rest on hundreds of reads.

## A lost wake-up

An independent check found one request on a quiet node that got no answer until another connection arrived: 13 in 552,240. Go forgets a descriptor's readiness when a wait on it begins,
and arming an epoll item that is already on the ready list raises no new event. The poller now empties its gate before it arms it: none in 891,544, against 11 in 487,824 beside it. The race is too narrow for a quick test.
