# nginx-wait-ejects-nodes

Status: fixed.

**Found by** the independent test of the connectors, by a model.

**How it showed.** With 60 launchers on `GET /v1/session?wait=60`, a tenth of other agents' requests got 503 from nginx, though all nodes were healthy.

**Cause.** nginx gave up on the wait after 10 s, counted that against the node, and tried each other node in turn.

**Fix.** A request for `/v1/session` with `wait` gets 310 s. A reset, which has the same path, keeps its 10 s. The nodes are listed again as backups, so nginx never leaves them all out.

**Siblings.** HAProxy failed the watcher after 10 s too, and has the same rule now.

**Cost.** A watcher on a frozen node waits for 310 s.

**Tests.** `TestProxyWaitsForAWatcherAndNotForAFrozenNode` in `internal/verify/faulttest`.

**Since removed.** Nodes now [refuse HTTP proxies](../no-http-proxy.md), and the shipped file is in `mode tcp`. It repeats nothing, so this fix and its test are gone.
