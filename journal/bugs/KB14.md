# KB14

Status: fixed for a proxy that shows itself. The rest is a limit of the idea.

**Found by** the fault tests behind HAProxy and nginx, written by a model.

**How it showed.** Behind a proxy with its default settings, stale writes get 200 and a write without a key is applied twice. Behind any HTTP proxy, a write that is pipelined behind a read gains from that read.

**Cause.** The proxy ends the agent's connection, and the node sees only the proxy's.

**Fix.** Nodes now [refuse HTTP proxies](../no-http-proxy.md), and the shipped file is in `mode tcp`.

**What is left** is a proxy that adds no header, a cluster with `--behind-http-proxy`, and a TCP relay that turns a reset into an orderly close.
nginx always does that, and HAProxy once either side has shut its end down. The node gets the same bytes at the same times in two histories, one of which it must accept:

| must be accepted | looks the same |
|---|---|
| An agent is rejected, fetches, reads the answer and writes. | It had hung up, and the proxy read the answer. Or it had sent the write before the answer came, and the proxy held that back. |
| An agent sends two equal appends without a key. | The proxy sends one twice. |

Only the proxy has the fact, so a roll call cannot bring it.

**What failed.** To refuse requests from a proxy that sends no `Proxy-Held` would miss HAProxy's defaults, which add no header at all. [Proxies](../proxies.md) has an attempt to make HAProxy notice a hang-up. nginx's `$pipe` could mark a request that came in one read with the one before, but not one that came a moment later, and HAProxy 2.6 has nothing like it. I did not build that.

Two more ideas were weighed, and not built.

| idea | why not |
|---|---|
| Refuse HTTP/1.0, which nginx speaks by default. | nginx sends what a direct client of HTTP/1.0 does, and [the API](../../docs/api.md) promises to serve that. To let its fetches replace nothing would reject it for good. HAProxy speaks HTTP/1.1 anyway. |
| Ship a probe that tests the path. | It could warn an operator who runs it. It changes no verdict, and a node cannot know which agents take the path that was probed. |

**Tests.** `TestAnHTTPProxyIsRefusedUntilTheClusterDeclaresOne` in `internal/server/httpapi`. `TestAProxyThatAddsNoHeaderHidesPipelining` there marks what is left.
