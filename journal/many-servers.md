# Does the rate grow with the servers?

## The question

From 60 servers to 99 the rate [rose by 6%](scale.md#up-to-99-servers), since the leader's link was full. [Groups](groups.md) take the payloads off that link.
They have passed with 42 processes on one machine, but 32 cores cannot make a fifth of the load that they are for, and loopback has no link to fill.
**So the question for separate machines is: do at most 120 four-core servers carry a million live sessions at 80,000 attempts a second?**
About 30 servers come first, with groups and without, to find the first bottlenecks cheaply. Then come 60, and 120.

The limits were set before the first run.

| what | limit |
|---|---|
| the rate | 80,000 attempts a second for at least 30 s, with no election and no request given up |
| live sessions | a million agents, each with its own connection and session, and with reads that count while it thinks |
| the leader's link | under half of 130 MB/s, each way |
| the history | no violation, with clocks declared good to 15 ms |
| the leader loses power at 56,000 attempts a second | accepts stop for at most 0.7 s, and the p99 of the next ten seconds is within 100 ms for reads and 250 ms for commits |

The first run of a million agents on 120 servers collapsed. **So the next question is whether they carry it once the causes below are mended.** The limits are the same.
