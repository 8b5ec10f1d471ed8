# KB26

Status: narrowed, still open.

**Found by** reading the caveats in the docs, by a model.

**How it showed.** `up --tokens required`, run again without the flag, gave every right to everybody. And a node on loopback gave every right to whatever a proxy brought it from the network, unless it had that flag.

**Cause.** `up` remembered none of the nodes' own flags. A node judged where a request came from by its listener alone.

**Fix.** `up` keeps `--tokens required` and its `--admin-token-file` until it is given another value. For a directory of format 5 it takes them from the commands in `cluster.json`.
With the default `--tokens auto`, a request needs a token if `X-Forwarded-For`, `X-Real-IP` or `Forwarded` names a client off loopback. Both shipped proxies send the first.

**What is left.** A proxy that adds no such header sends the same bytes, from the same address, as a local client, who must be served without a token.
And `up` promises a cluster that needs no token, so unless it is told otherwise it runs its nodes with `--tokens optional`, and a proxy in front of it still opens it to the network.

**Tried, and taken out.** With `--tokens auto` as the default of `up`, the test below passes. But an agent's GET with `X-Forwarded-For: 10.0.0.7` then got 401 from a cluster that promises to need no token, and has none to give.
A proxy that was put there to serve other machines and one that was put there by mistake send the same bytes. No fix is left to try while `up` makes that promise.

**Cost.** A node on loopback that is meant to serve the network through a proxy without tokens now needs `--tokens optional`.

**Tests.** `TestUpRequiresTokensUntilItIsToldOtherwise` in `cmd/readgate` and `TestAProxyDoesNotBringTheNetworkToLoopback` in `internal/server/httpapi`.
`TestAProxyDoesNotOpenUpToTheNetwork` in `cmd/readgate` shows what is left, and is expected to fail.
