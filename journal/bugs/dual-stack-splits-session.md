# dual-stack-splits-session

Status: narrowed, still open.

**Found by** the independent test of the clients and connectors, by a model.

**How it showed.** With `--session-from address`, an agent read over IPv6 and committed over IPv4, as a client that races both may do on any new connection. It had two sessions, and its stale plan was accepted if it only created shards.

**Cause.** A session was named by whichever address the connection had.

**Fix.** One family names sessions. `address` now means IPv4, and a request over IPv6 that names no session gets 400 `no_session`, with the cause. So the case that was found is refused.
`ipv6-address` does the opposite, for clusters whose agents have only IPv6. `either-address` is the earlier behaviour, for a fleet that has agents of each kind and none with both. It is the operator's word, as scope `commit` is.

**Not done.** The cluster could have stored the family of the first request that it named. That needs no step at an upgrade, but one stray request would then lock the whole fleet out.
Refusing to start on a listener for both families would stop nodes whose agents all use one, and two nodes could still listen on one family each.

**What is left.** An agent with two addresses of one family: a host with two interfaces, a NAT pool, or IPv6's temporary addresses. No fix is possible there. Take two histories. In both, 10.0.0.1 reads `budget`, somebody changes it, and 10.0.0.2 creates `plan`.
In the first they are one agent, whose plan is stale. In the second they are two, and the second has read nothing, so rule 6 says that its commit is accepted. The nodes receive the same bytes from the same addresses at the same times.

**Cost.** A cluster whose agents are named by IPv6 addresses refuses them until it is set to `ipv6-address` or `either-address`. A client that races both families gets 400 whenever the other wins, until it is given a host name with only one.

**Tests.** `TestOnlyOneFamilyOfAddressesNamesSessions` in `internal/server/httpapi`. `TestAnAgentWithTwoAddressesHasOneSession`, beside it, now uses two IPv4 addresses, and is expected to fail.
