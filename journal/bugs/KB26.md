# KB26

Status: fixed, but open for a relay's client that calls the node `localhost`.

**Found by** reading the caveats in the docs, by a model.

**How it showed.** `up --tokens required`, run again without the flag, gave every right to everybody. And a node on loopback gave every right to whatever a proxy brought it from the network, unless it had that flag.

**Cause.** `up` remembered none of the nodes' own flags, and ran them with `--tokens optional`. A node judged where a request came from by its listener alone.

**Fix.**
- `up` keeps `--tokens required` and its `--admin-token-file` until it is given another value. For a directory of format 5 it takes them from the commands in `cluster.json`.
- Otherwise its nodes have `--tokens auto`. A request then needs a token if `X-Forwarded-For`, `X-Real-IP` or `Forwarded` names a client off loopback.
- `cluster init` and `cluster join` write `tokens = "required"`, so those nodes trust no address.

**A wrong turn.** `auto` was once tried as the default of `up`, and taken out because a forwarded request from 10.0.0.7 got 401. That 401 is the purpose: `up` promises to need no token only on its own machine.

**A later fix.** A relay that only passes bytes on keeps its client's `Host`. A name there was already refused, but any IP address passed. Under `auto`, an address off loopback now needs a token, so such a relay fails at its first trial.

**What is left.** A client of that relay that writes `Host: localhost` sends the same bytes, from the same address, as a local client, who must be served without a token.
Asking for a token on the operators' routes alone would not do: the agents' routes read and write every shard, and every command against `up` would need a token.

The kernel knows who owns the other end of a local connection, so that was tried too. With HAProxy in TCP mode in front of `up`, run by the same user, its socket had the same user and control group as a local client's.
To refuse other users would miss that relay, and would shut out local agents that run under an account of their own.

**Cost.** A cluster that is meant to serve the network without tokens needs `--tokens optional`. One that is made with `cluster init` needs its admin token on loopback too.

**Tests.** `TestUpRequiresTokensUntilItIsToldOtherwise` and `TestAProxyDoesNotOpenUpToTheNetwork` in `cmd/readgate`, and `TestAProxyDoesNotBringTheNetworkToLoopback` in `internal/server/httpapi`.
`TestAJoinFromAnOldSecretDoesNotReviveTheFirstAdminToken` in `cmd/readgate` checks that both kinds of host refuse a request without a token.
`TestARelayDoesNotBringTheNetworkToLoopback` in `internal/server/httpapi` has the later fix, and marks what is left as a known bug.
