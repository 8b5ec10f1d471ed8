# proxy-hides-abandoned-download

Status: fixed.

**Found by** the independent test of the connectors, by a model.

**How it showed.** An agent took 500 bytes of a 4 MiB answer and hung up. Behind both shipped proxies its stale write then got 200.

**Cause.** The kernel let the proxy's sockets grow until they took the whole answer, so the node saw it delivered.

**First attempt.** Both files bound the proxy's send buffer, and HAProxy's receive buffer, to 32 KiB.

**What that left.** On loopback, a dropped answer counted as delivered up to 512 KiB behind HAProxy and not at 640, and up to 256 KiB behind nginx and not at 384. Much of that is the client's own buffer. The node sees the same bytes taken by the same open connection, whether the agent reads them or drops them, and in the first case its next write must be accepted. The proxy may see the agent's reset, but by then the request is over and it has no way to tell. A TCP balancer that forwards packets has no such gap.

**Cost.** A download now has about 64 KiB in flight, which limits its rate on a long link (not measured).

**Fix.** Nodes now [refuse HTTP proxies](../no-http-proxy.md), and the shipped file is in `mode tcp`. It passes the agent's reset on. The resets that even a TCP relay hides are under [KB14](KB14.md).

**Tests.** `TestProxyPassesOnThatAnAnswerWasNotRead` and `TestProxyThatIsListedPassesOnAResetAfterConnectionClose` in `internal/verify/faulttest`.
