# Observe mode

## The problem
An operator had to choose a scope, and turn rejections on, with no way to see what either would do to agents that cannot be changed.

## Judging two scopes with one record of reads
| option | verdict |
|---|---|
| Keep two states for each session | Exact, but a second state in the replicas' format, for a mode that is on for days. Not built. |
| Always keep reads as in scope `session` while observing | Both columns are always known. But a fleet that needs scope `commit` would reach enforcement with thousands of stale reads or pruned sessions, and never get through again. |
| Keep reads by the scope in force (chosen) | Observing changes only the verdict. Scope `session` marks the reads that scope `commit` would have retired, so it gives both columns; scope `commit` gives only its own. |

The price is one more step: change the scope, go on observing until each agent has committed, and then enforce.
`TestTheReportPredictsWhatEachScopeRejects` plays one workload under both real scopes and under observation, and compares.
The prediction is not exact when a session's commits overlap, since the mark follows the latest accepted commit and not this one's arrival.

## Stale reads that keep moving
An accepted commit must have every read confirmed by the sequencer. An observed one that has read a busy shard would be sent back each
time that shard moved, though it is stale already. After its first round it therefore drops its claims on stale reads that it does not write.

## Writers of one shard
I first let observed commits race, thinking that the losers would simply try again inside the gateway. The workload `hot` (300 writers on one shard,
who offer up to 3,000 commits a second once nothing rejects them) showed what that costs. A commit that has lost a race now joins a queue for
that shard on its gateway. One run of 7 s each, on six nodes sharing 16 cores:

| | accepts/s | 503s | starved writers | server cores |
|---|---|---|---|---|
| racing | 136 | 252 | 46 | 7.5 |
| a queue on each gateway | 141 | 37 | 0 | 3.3 |

The rate stays at one commit for each round, because every write names the version that it follows: for its delta, its content type, and whether
it creates the shard and so changes listings. Placing a whole replacement on any version would lift that, but the sequencer does not know whether a shard exists.

## Where the counts are
In each node's memory. Putting them in the log would survive restarts, but needs a bounded table in the partitions for figures that decide nothing.
The outcome of each key does hold the verdict that was spared, so that a replay says the same.
