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

A rehearsal on nine machines comes first. It asks whether [the script](../bench/README.md#separate-machines) works there, and how many attempts one machine of agents can offer, so that the large cluster has no more of them than it needs.
