# fleet-collapses

Status: open.

**Found by** [four runs on twelve servers](../twelve-servers.md) of the workload `fleet`. Two of them were on a build that has every fix so far.

**How it shows.** At 5,700 to 6,700 attempts a second the leader is found slow, and hands over the lead. Its heir is found slow within 4 s, and does the same. Requests then take seconds, agents give up, and each begins a new session with a fork.
The cluster stays at about 1,000 attempts a second for as long as the agents keep coming. The first run's cluster was well within 20 s of their stop. No history of these runs was checked.

**Cause.** It is not proved. The entry lists what was seen, and what to try.

**Test.** [The loops that kept it collapsed](../coming-back.md) in the servers have tests, such as `TestAFleetComesBackAfterMostHaveGivenUp`, and `bench/compare --fleet --outage` times the return. The clients' storm of handshakes has none.
