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

QUIET

## Ordering

ORDERING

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
