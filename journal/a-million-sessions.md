# Do a million sessions make 80,000 attempts a second?

## The question
Release 7 [held 59,000](many-servers.md) within the waits, and missed them after the leader's loss. Since then every commit has gained a roll call, which grew with the square of the nodes, and then [the canvass](canvass.md) in its place.
One machine holds neither a million connections nor a tenth of that load. **So the question for separate machines is what this build carries, and what ends it.**

The cluster is the one that release 7 had, so that the figures can be compared: 120 servers with four cores, in four groups. A process there may have 20,000 open files, so the agents need 64 machines.
The workload is [`million`](../workloads/million.toml). Its agents keep a timetable, where the earlier ones rested between tasks, so a slow answer now counts against every request that it holds up.

These limits were set before the first run.

| what | limit |
|---|---|
| each ten seconds, on all nodes | 97% of the offered attempts, and a p99 within 100 ms for reads and 250 ms for commits |
| the leader loses power | accepts stop for at most 0.7 s. Only that second is left out above |
| any request | an answer within 4 s, and none given up |
| the history | no violation, with clocks declared good to 50 ms |

## The first run: a collapse at a third of release 7's rate
The build was "Mark holders in --behind-http-proxy, and explain a switch's stray value". The agents were to start over 60 s, and to offer 59,000 attempts a second.
**The cluster gave way at about 25,000, twenty seconds into that ramp, and never came back.** It then made 3,300 a second, and refused 80,000 to 150,000 requests. No history was checked.

These figures are from the first ten seconds, at about 17,000 attempts a second, when hardly any request was refused yet.

| | |
|---|---|
| the typical read | 44 ms, of which 21 on the links |
| the typical commit | 143 ms, of which **93 in the roll call** |
| commits that asked every node | 62% |
| messages between nodes for each attempt | 73, of which 44 were the roll call's and 6 admission's news |
| a ping between nodes | 21 ms, against 2 to 4 when idle |
| a server's four cores | 20% computing, 42% in the kernel, 35% idle |

So three mechanisms that cost nothing on twelve nodes answer lateness with more packets, and packets make these links late.

- A node's mark has room for 32 flags. Once commits take 60 ms that is too few, and every commit needs a canvass.
- A commit whose tally is old, or whose canvass is late, asks all 119 other nodes itself.
- Each node at which requests wait asks all others for [their places](admitting-attempts.md), and each of them answers up to 1,000 times a second.

**The wrong guess** was that a flat count of messages from 6 to 48 nodes on one machine would hold on 120. Loopback is never late, so no fallback was ever taken there.

## The second run
[Lateness now leads to a canvass](many-nodes-ask.md), and never to a call to all. That was shown on 120 nodes in memory, where packets cost nothing. **Is release 7's rate back on real links, and what is the next limit?** The machines and the limits are the same.
