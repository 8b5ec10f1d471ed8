# mcp-repeat-told-did-nothing

Status: fixed.

**Found by** the independent test of the clients and connectors, by a model.

**How it showed.** Behind either shipped proxy, a node applied a keyless MCP commit and died. The repeat met a busy node, and the agent was told `overloaded`: nothing was done. A retry applied it twice.

**Cause.** The fix of [proxy-repeat-gets-429](proxy-repeat-gets-429.md) goes by the HTTP status, and a tool's refusal is inside a 200.

**Fix.** An MCP commit that has a proxy's key and is refused for load gets `unavailable`, which says that it may have been applied.

**What lost.** The proxies could mark their repeats, so that first copies kept the plain refusal. nginx can, but HAProxy repeats a request byte for byte, and its second stage cannot tell the copies apart.

**Siblings.** nginx also passed on a 429 to its own repeat of an operator's write, and now turns every such 429 into a 503. A 401 to such a repeat is still passed on, since nginx cannot intercept it for repeats alone, and an operator with a wrong token must be told so; the token would have to end between the two copies. A 410 inside an MCP result is left, because no retry of it can be applied.

**Cost.** Behind a proxy, a keyless MCP commit that is refused for load is always left in doubt.

**Tests.** `TestAnMCPCommitThatAProxyMayHaveRepeatedIsNotToldThatNothingWasDone` in `internal/server/httpapi`, and the end of `TestProxyRepeatsAgentsUsualRequests` in `internal/verify/faulttest`. Both failed before.

**Since removed.** Nodes now [refuse HTTP proxies](../no-http-proxy.md), and the shipped file is in `mode tcp`. It repeats nothing, so this fix and its test are gone.
