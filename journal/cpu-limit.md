# What stands between an accept and its least CPU

Chosen: **no further change to the path of a plain GET and PUT.** An accept takes 725 to 785 µs on a quiet machine, where the aim is 480 and [the hardware's limit](ticks.md#the-roofline) about 200 to 365. No step that we could take out has been shown to be worth over 3%.

## Where it goes
These are µs for each accept in one `perf` profile of `closed`, with the kernel's stacks: three nodes on nine cores of a busy host, at 0.7 of the scale and load 3.2, with their files in memory.
Its last second caught the nodes' stopping, which is 22 to 45 of the row for checkpoints. The prototype's column is from an earlier day, a quiet host and a real disk, so scale it by about 1.25.

| purpose | now | the flat prototype |
|---|---|---|
| agents' sockets, HTTP, admission and metrics | 424 | 199 |
| of which sending, receiving, polling, accepting and closing | 265 | about 175 |
| reads' guesses, results, stakes and receipts | 60 | 33 |
| judging, with views, digests, deltas and marks | 86 | 13 |
| Raft, the sequencer, and followers' windows | 61 | 27 |
| applying the log | 43 | 54 |
| messages between nodes | 22 | 14 |
| the log, blobs, checkpoints, first touches and Go's scheduler | 139 | 50 |
| in all | 835 | 391 |

Outside the kernel, only two functions have over 7 µs of their own: prefetching, with 32 over a dozen callers, and the codec's integers, with 11. Compressing a flush has 12.
Most steps have 1 to 3, which is 100 to 300 ns for each request, or [one miss in the cache](system-calls.md#the-problem).

## What removing a step would gain
A scratch build changed variants every 25 ms, in random order, on all nodes at once. It ran for 45 s as above, at 0.6 of the scale. Errors are standard ones, from resampling. Several variants are unsafe, and none was committed.

| variant | CPU for each request |
|---|---|
| no look at the socket before an answer, which is unsafe | −2.5% ± 1.5 |
| no metrics and no monitor | −2.5% ± 1.5 |
| no [long turns](waits.md#turns-on-a-core) for batches, which gave 4% more answers on a full host | −4.4% ± 2.1 |
| integers decoded a word at a time, without branches | −0.9% ± 2.4 |
| the line of a session's watched answers prefetched | +0.1% ± 1.8 |
| no prefetching before a request's last step | +1.7% ± 2.2 |
| no prefetching before any step after the round | +2.1% ± 1.9 |

An earlier run with stretches of 120 ms gave −5.3, −7.1, −6.6, −5.9, none, −3.1 and −0.1%, each ± 3. There every variant beat the unchanged one, so that one's stretches were probably unlucky.

**A wrong lead.** Doing without long turns had now won twice, and won a third time, by 5.6% ± 1.8, in a run whose cores other work was taking. Two undisturbed runs of only those two variants then had it lose:
it took 2.6% ± 1.5 more CPU and served 6% fewer requests at saturation, and 1.5% ± 1.1 more at load 2. So long turns stay, and these errors understate how much runs differ.

## Profile-guided optimization, for the fourth time
The earlier tries had poor profiles, or noise that could have hidden 5%. This one merged nine profiles of `closed`, `closed-tasks` and `closed-mcp`. The two builds ran side by side on four cores each, and changed sides.

| µs an accept | | | | |
|---|---|---|---|---|
| without | 1,104 | 1,126 | 1,059 | 1,144 |
| with | 1,104 | 1,161 | 1,175 | 1,160 |

Set against the kernel's sending in the same profile, the time outside the kernel was 3.20 to 3.32 times that without, and 3.22 to 3.39 with.
So it gains nothing, and its first build took 410 s of CPU, since even the standard library is compiled again.

## Thought through, and not built
| idea | why not |
|---|---|
| Send bodies by `sendfile` from the arena. The kernel spends 19 µs on zeroing pages for its copy, and 22 on the copy. | It would refer to the arena's pages until the client has read them, and a node cannot tell when that is. A write that is applied in place would then change an answer. TLS could not use it. |
| A request's record without a commit's fields. It is 3,160 bytes, and is prefetched three times. | They are a quarter of it, which bounds the gain at about 6 µs. |
| An MCP commit's content in pooled memory. | Once the heap has stopped growing, its allocation takes 6 µs. |
| Leave plain connections open for proofs, as under TLS. | It would save about 25 µs, and [cost some agents an attempt](repeated-posts.md#tls). |

## What stands in the way
A request meets [about 45 misses](one-loop.md#steps) outside the kernel, in steps that each keep a promise: its date, its admission, its token, its record, the proof of its delivery. The prototype has few of those steps.
Reaching 480 would take one flat record and one function for all of them, beside the general path that other requests need. That is every rule written twice, which we have [declined](hot-record.md#a-commit-as-a-state) each time.
What is left to gain is in the workloads that leave the usual path, such as [commits that ask other nodes](asking.md), and in [rounds that carry little](ticks.md#what-the-short-ticks-cost).
