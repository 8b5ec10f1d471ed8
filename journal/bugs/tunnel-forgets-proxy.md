# tunnel-forgets-proxy

Status: fixed.

**Found by** the independent test of the clients and connectors, by a model.

**How it showed.** Agents had the shipped HAProxy as their `http_proxy`, and opened tunnels, as Node's `undici` does. With `--session-from address` they all got the session of HAProxy's address, and a stale PUT was accepted 5 times of 5.
With nodes on loopback, a remote client that opened its tunnel with a read-only token had every right inside it.

**Cause.** A proxy adds `X-Forwarded-For` to the `CONNECT`, and only relays what follows. The node looked for that header in each request, and so took the proxy for the agent.

**Fix.** A tunnel keeps whether its `CONNECT` came through a proxy, and from where. A second `CONNECT` inside it inherits both.

**What lost.** Refusing such a `CONNECT` is shorter, but would stop agents that name their session and send a token, for whom the tunnel is sound.

**Siblings.** Two other rules ask whether a request came through a proxy: the warning of a repeat, and what a reset of the connection means. A proxy that only relays bytes is a TCP balancer to those, so they are unchanged.

**Cost.** Such agents need a name and a token of their own, as they do without a tunnel.

**Test.** `TestATunnelRemembersTheProxyThatItCameThrough` in `internal/server/httpapi`, which failed before.
