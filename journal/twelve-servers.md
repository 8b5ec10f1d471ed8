# Do twelve servers keep a large fleet's waits for an hour?

## The question
[The workload `fleet`](../workloads/fleet.toml) has 250,000 agents with about 1,000 reads each, who make 8,000 attempts a second over TLS. One machine holds 7% of it, since the sessions, the connections and the swarm share its memory and cores.
No soak has ever passed there, and each shared one disk with other work.

**So the question for separate machines is: do twelve servers with their own disks keep that load within its waits for an hour, with level memory and disk, through a wiped node and the leader's loss of power?**
The smallest cluster that answers it has those twelve, in three zones 2 ms apart, and eight machines for the agents, which also check the histories.

These limits were set before the first run. One node is dead and another stutters throughout: it is stopped for 100 ms of every 300.

| what | limit |
|---|---|
| each ten seconds, for the group `agents` on the other nodes | 97% of the offered attempts, and a p99 within 100 ms for reads and 250 ms for commits |
| the leader loses power | accepts stop for at most 0.7 s. Only that second is left out above |
| any request | an answer within 4 s, and none given up |
| a node is wiped | it is ready again while the load lasts |
| memory and disk | the mean of the last third is at most 5% above that of the middle third, and sessions are pruned |
| the history | no violation, with clocks declared good to 50 ms |

Agents take 1 GB/s, and [such machines' links](few-servers.md#why) have carried 65 to 201 MB/s each. So plain downloads are timed first.
If the slowest gateway carries less than one and a half times its share, the hour uses documents of 2 to 4 KB, and says nothing about links.
