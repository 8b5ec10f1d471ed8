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
