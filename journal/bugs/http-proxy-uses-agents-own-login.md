# http-proxy-uses-agents-own-login

Status: fixed.

**Found by** the independent test of the connectors, by a model.

**How it showed.** Agents had their names in `http_proxy`, and their old service's login built in. Their clients send the proxy's credentials only after a 407. All landed in the session `fleet`,
and overwrote each other. With tokens required they got 401, and never sent their token.

**Cause.** The agent's own `Authorization` was ignored only if `Proxy-Authorization` came in the same request, and only a missing token was answered with 407.

**Fix.** In a request to the node as a proxy, `Authorization` never names the session, and counts only if it looks like one of Readgate's tokens. Such a request gets 407 if it lacks a session or a token.

**Siblings.** The same holds inside a `CONNECT` tunnel, where a missing session gets 400, since no 407 can be sent there.

**Cost.** An agent that used the node as its proxy and named its session only by its Basic user gets 407. Its launcher puts the name in the proxy's URL.

**Test.** `TestAProxiedAgentsOwnLoginNamesNoSession` in `internal/server/httpapi`.
