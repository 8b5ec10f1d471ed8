# dual-stack-splits-session

Status: open.

**Found by** the independent test of the clients and connectors, by a model.

**How it shows.** With `--session-from address`, an agent reads over IPv6 and commits over IPv4, as a client that races both may do on any new connection. It has two sessions, and its stale plan is accepted if it only creates shards.

**Cause.** A session is named by whichever address the connection has. A node cannot tell one agent with two addresses from two agents.

**What is left to try.** No fix has been tried. The setting could name one family, and give the other `no_session`. That needs a default for the clusters that use the flag today, some of which have only IPv6 agents.
It would do nothing for a host with two addresses of one family.

**Test.** `TestAnAgentWithTwoAddressesHasOneSession` in `internal/server/httpapi`, expected to fail.
