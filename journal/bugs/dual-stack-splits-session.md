# dual-stack-splits-session

Status: fixed.

**Found by** the independent test of the clients and connectors, by a model.

**How it showed.** With `--session-from address`, an agent read over IPv6 and committed over IPv4, as a client that races both may do on any new connection. It had two sessions, and its stale plan was accepted if it only created shards.

**Cause.** A session was named by whichever address the connection had.

**First attempt.** One family names sessions. `address` now means IPv4, and a request over IPv6 that names no session gets 400 `no_session`, with the cause. So the case that was found is refused.
`ipv6-address` does the opposite, for clusters whose agents have only IPv6. `either-address` is the earlier behaviour, for a fleet that has agents of each kind and none with both. It is the operator's word, as scope `commit` is.

**Not done.** The cluster could have stored the family of the first request that it named. That needs no step at an upgrade, but one stray request would then lock the whole fleet out.
Refusing to start on a listener for both families would stop nodes whose agents all use one, and two nodes could still listen on one family each.

**What that left.** An agent with two addresses of one family: a host with two interfaces, a NAT pool, or IPv6's temporary addresses. No fix is possible there. Take two histories. In both, 10.0.0.1 reads `budget`, somebody changes it, and 10.0.0.2 creates `plan`.
In the first they are one agent, whose plan is stale. In the second they are two, and the second has read nothing, so rule 6 says that its commit is accepted. The nodes receive the same bytes from the same addresses at the same times.

**Fix.** An address names a session only in the networks of `--session-networks`, where the operator says that each agent has exactly one. That replaces the choice of a family.
Any other address gets `no_session`. A wrong list is the operator's word, like two agents under one name.

**Cost.** A cluster that named sessions by address refuses those agents after its upgrade, until it is given the list.

**Tests.** `TestOnlyListedNetworksNameSessions` and `TestAnAgentsSecondAddressGivesItNoSecondSession` in `internal/server/httpapi`.
