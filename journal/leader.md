# A leader that only orders

## The problem

On 60 servers at `3862369` the leader had the one full machine: a core for Readgate and 1.4 for its packets. It was also deposed once with no fault, while shards
were loaded. And once gateways submitted at every tick, with no pause at the leader, even three nodes made 1,000 rounds of Raft a second.
[packets.md](packets.md) has the counts of messages. This page has the rest.

## What a round cost

| step | at `4aff025` | at `4fe1c22` |
|---|---|---|
| from a batch of requests to the socket | the client's goroutine, then the link's | the batch's own goroutine writes |
| Raft's appends and acknowledgements, and verdicts | each woke a link's goroutine | written by the sender, up to 32 KB and six verdicts; more go to the links' goroutines, on other cores |
| the new commit index | a packet to each follower, and one back | rides with verdicts or the next append, within 2 ms; the reply within 10 |
| an announcement | a yield, a channel, a timer and the link's goroutine; it woke the leader's ordering goroutine too | one write by the caller; the leader takes it with the next operations |
| a submission while two batches are in Raft | woke the ordering goroutine for nothing | does not |
| decoding | on the ordering goroutine, with an allocation for each operation | on the connection's goroutine, into memory that is used again |

A sender must never wait for a full socket, and Go's TLS cannot resume a write that was cut short. So a buffer lies beneath TLS, takes all the records, and offers
them to the socket once. A goroutine is started only for what is left. The same buffer makes one system call of what used to be one for each 16 KB.

Three nodes on 8 cores of a busy machine, `--loads 4 -- --scale 0.25`, one run each, before the rebase that made these commits:

| | attempts/s | µs an accept | read p50 / p99 | commit p50 / p99 | messages an attempt | writes an attempt |
|---|---|---|---|---|---|---|
| before | 6,548 | 1,117 | 7.0 / 18.1 | 8.9 / 22.9 | 4.10 | 2.19 |
| after | 6,550 | 1,154 | 7.3 / 17.0 | 7.6 / 21.2 | 1.94 | 1.45 |

**The counts fell and the CPU did not.** Submissions fell tenfold, but the rounds stayed at about 1,000 a second: before, they were bounded by the two batches in flight,
and afterwards each of three gateways' ticks got its own. In the profile a round's syncs and writes to the log are 7 to 10% of a node, and Raft's socket writes 2 to 3%.
What is left to gain on three nodes is fewer rounds, and not cheaper ones.

Not built, since the profile showed each at under 1% of a node: sparing a node's messages to itself their encoding, and writing the log from
one goroutine where two now hand each record on.

On a quiet machine (12 server cores, `--loads 4 -- --scale 0.5`), `4aff025` took 828 to 904 µs an accept in three runs, with a median read of 8.2 to 9.6 ms.
The new build took 790 to 844 µs and 6.7 to 7.0 ms, **but those three runs prove nothing**, since in each of them a gateway stopped answering.

That was a deadlock in this change. The poller announced a tick's batches under its lock and took the client's, while a commit that was about to be sent held the client's and polled for a hang-up.
It needs more than 64 requests in one poll, which neither the simulation nor the fault tests reach. `96ef93a` fixed it, with a test.

## Batches in flight

A quiet machine, `b82485e`, three nodes, `--loads 3 -- --scale 0.5`, one run of 6 s each and in this order. The slow disk is a sleep of 1.5 ms after each sync of the log.

| in flight | quick disk: µs an accept | read p50 / p99 | slow disk: µs an accept | read p50 / p99 |
|---|---|---|---|---|
| 1 | 997 | 8.7 / 22.0 | 812 | 11.9 / 18.8 |
| 2 | 955 | 7.7 / 21.2 | 834 | 12.2 / 18.4 |
| 4 | 857 | 6.7 / 12.7 | 768 | 10.4 / 15.7 |

The guess had been that fewer batches would save CPU. They did not: the gateways' ticks already bound the rounds, and a limit only makes a submission wait.
But four took 560 messages of Raft, against a limit of 300, in a test whose messages take 1 ms and whose reads come without a tick.

So a third design let the third and fourth batch follow only 1 ms after the one before. On the busy machine, in turn with two, its median read was 7.0 against 9.4 ms,
and then 10.2 against 9.8, for 16% and 3% more socket writes. That settles nothing. **The number stays at two**, since packets are what separate machines run out of.
Four is probably a millisecond better on one machine. A large cluster now [keeps eight](scale.md#what-was-kept).

## Ordering

`BenchmarkAttempts` has three members and 24 gateways in one process, with TLS and the logs on one disk. An attempt is 7.5 reads and a commit, on 2 million shards.
The aim was 150,000 a second. **It was missed, by 10 to 25%.** The benchmark was written after decoding had left the ordering goroutine, so it has no figure from before that.

| build | attempts/s on 16 cores of a busy machine | on 32 of a quiet one |
|---|---|---|
| `f65c2cb` | 107,000 | |
| a session's five windows made one slot of 64 bytes (`f5969c9`) | 105,000 | 103,000 to 118,000 |
| verdicts encoded beside the ordering goroutine, a batch copied once for a follower where it was three times, tables at most half full (`b82485e`) | 133,000 | 113,000 to 117,000 |
| four batches in flight, which was not kept; the benchmark has a node's huge pages, and its commits no longer check the shards that were just read | 124,000 to 143,000 in three runs | |
| that, and loading each search's second line and each event's body ahead; taken out | 124,000 and 126,000 | |

The one slot gained nothing here, as 50,000 sessions fit in the processor's cache either way. It stays because it is one mechanism in place of five.
The ordering goroutine is still the limit, and spends 85% of its time in the sequencer, mostly waiting for memory: for 15 lookups an attempt in the window of writes, and for operations that another core has decoded.
Flat batches, checked and appended in place, would remove the second of those. The next section has them. The benchmark's 11 allocations an attempt are over all 27 nodes.

## Flat reads

Four builds ran in turn, three times, on six cores. The CPU figures are µs an attempt, from the profile. "All" includes the followers and the 24 gateways.

| build | attempts/s | the sequencer | decoding | all |
|---|---|---|---|---|
| before | 89,000 to 104,000 | 6.0 to 6.4 | 2.9 to 3.5 | 32.7 to 34.7 |
| a quicker codec for flags and lengths (`fed3fff`) | 90,000 to 102,000 | 5.8 to 6.3 | 2.5 to 3.0 | 32.6 to 34.5 |
| **that, and reads of fixed width, used where they lie** (`db82cce`) | 92,000 to 105,000 | 5.9 to 6.3 | 1.2 to 1.3 | 30.0 to 31.7 |
| the old codec, and such reads checked and appended by code of their own (`681a718`) | 95,000 to 115,000 | 5.4 to 5.8 | 1.4 to 1.8 | 29.9 to 32.9 |

Flat reads save over half of the decoding, and 8% of all CPU. They hardly raise the rate, since decoding was already on other cores. The guess that the ordering goroutine
waits for operations that another core has decoded was mostly wrong: it waits for the windows. Code of their own saved it a tenth, but was a second way to place a read, so it was taken out.

**The host matters more than any of this.** Forty minutes earlier the code of the first row ordered 188,000 attempts a second on the same cores, in one run.
So the aim of 150,000 is met while the host is quick, and missed while it is slow.

Naming a session once in a batch was not built. An agent that waits for each read has one event in a batch, so there is nothing to share. The log's format is unchanged.

## Elections under load

The cause of the election on 60 servers was not recorded, so both candidates were removed. Neither was reproduced first.

- Raft's messages shared a queue of 4,096 with submissions and ledgers, and were dropped when it was full. Operations now wait in an intake of their own.
- A window's table doubled all at once. At three million entries that touches 100 MB of fresh memory, which on those machines takes 2 to 3 s a gigabyte:
  about the 280 ms for which followers wait. A table is now 64 parts that grow one by one.

A follower that has itself been stalled now reads its inbox before it looks at the clock.

The window of sessions and keys was a 32nd of that of writes. With 12 GB of memory that is 100,000 entries, or about a second at ten times the peak, so a view
taken before an agent thought could be too old when it committed. Sessions and keys now have a window each, a quarter of that size. They grow only as they are used.

## Members that serve nobody

On nine servers, keeping agents off the members had been the largest gain, and it was only advice. From 12 nodes on, members now hold no partitions and answer 503 at `/routez`.

| choice | why |
|---|---|
| a path of its own, and not `/readyz` | The contract gives `/readyz` to rolling restarts, and a member is ready |
| nodes that are down count toward the 12 | Otherwise the loss of one would move a tenth of the data onto the members, in the middle of a fault |
| members take agents again once half of the other nodes are silent | A load balancer must not be left with nothing |
| `--prefer-member` is a preference, and beats the spread over zones | A rule would leave the sequencer a member short when a chosen machine is lost |
