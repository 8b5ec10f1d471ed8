# fleet-collapses

Status: open.

**Found by** [ten runs on twelve servers](../twelve-servers.md) of the workload `fleet`.

**How it shows.** The cluster carries 8,000 attempts a second beside a dead node and a stuttering one. When a further gateway is wiped, or all slow down for a while, requests take seconds. Agents then give up, and each begins a new session with a fork.
The cluster stays at about 1,000 attempts a second for as long as the agents keep coming. Two such histories were checked, and had no wrong accept.

**Cause.** Agents that are refused move to other gateways, where their sessions are in no cache, and there is no CPU to spare for those. After the wipe, replicas fell behind until the log was full. The last stage is a storm of handshakes.
The earlier triggers are mended: [a busy leader that was taken for a stopped one](../cold-leader.md), and a window that was cut too far. The last run came back by itself from the leader's loss of power.

**Test.** [The loops that kept it collapsed](../coming-back.md) in the servers have tests, such as `TestAFleetComesBackAfterMostHaveGivenUp`, and `bench/compare --fleet --outage` times the return. The clients' storm of handshakes has none.

**On one machine** it was [fleet-stays-collapsed](fleet-stays-collapsed.md), whose causes are mended. Gateways that have too little CPU for the agents that move still end in the storm of handshakes; see [what stands in the way](../full-caches.md#what-stands-in-the-way).

**Twelve servers have since run [for an hour](../fleet-hour.md#the-answer),** with the start of 300 s, a wipe and the leader's power cut, and did not collapse. Three things are left.
Two of the swarm's machines fell into their own storms of dials, and did not come out. A leader whose host withholds its cores makes all gateways cut their windows, to a fifth of their rate. And no node was dead or stuttering, as two were in the ten runs.
