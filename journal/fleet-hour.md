# Do twelve servers carry the fleet for an hour?

## The question
[Ten runs](twelve-servers.md) of [the workload `fleet`](../workloads/fleet.toml) all ended in a collapse, and none lasted long enough to prune a session. [A full cache](full-caches.md) has been mended since, on one machine, which holds 7% of that load.

**So the question for separate machines is whether twelve servers carry it for an hour, with its own start of 300 s, a wiped gateway, pruned sessions and the leader's power cut.**
The smallest cluster that answers it has those twelve, with eight cores each, and eight such machines for the agents. Unlike the earlier runs, no node is dead or stutters throughout. A short run comes first, to find what would spoil the hour.

These limits were set before the first run.

| what | limit |
|---|---|
| the whole run | 97% of the offered attempts, and no request given up |
| each ten seconds, for the group `agents` | a p99 within 100 ms for reads and 250 ms for commits, and an answer within 4 s |
| a gateway is wiped | it is ready again while the load lasts |
| the leader loses power | accepts stop for at most 0.7 s. Only that second is left out above |
| memory and disk | each node's mean in the last third is at most 5% above that in the middle third, and sessions are pruned |
| the history | no violation, with clocks declared good to 50 ms, and every shard that was written is read back |
