# proxy-repeat-gets-429

Status: fixed.

**Found by** the independent test of the clients and connectors, by a model.

**How it showed.** A node applied a keyless append and died. The proxy's repeat met a busy node, which answered 429: nothing was done. The agent sent it again, and the text was there twice.

**Cause.** A node refuses for load before it looks at the key, and cannot know that the request is a repeat.

**Fix.** Both proxies turn a 429 to a repeat into their own 503, which says that the commit may have been applied.

**What failed.** I did not have the node answer 503 to every commit with a proxy's key, since each refusal for load would then leave a keyless agent in doubt.

**Siblings.** A 401 for a token that has just expired, and a 410, say the same of a repeat, and are turned too.

**Cost.** Behind nginx, a 429 to a large or chunked upload always becomes a 503, since nginx may itself have repeated it. A keyless agent that sends again after a 503 can still be applied twice, as the API says.

**Tests.** `TestProxyRepeatsAgentsUsualRequests` in `internal/verify/faulttest`.

**Since removed.** Nodes now [refuse HTTP proxies](../no-http-proxy.md), and the shipped file is in `mode tcp`. It repeats nothing, so this fix and its test are gone.
