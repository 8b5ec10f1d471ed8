# nginx-frozen-node-costs-a-minute

Status: fixed.

**Found by** the independent test of the connectors, by a model.

**How it showed.** A commit of 12 MiB that went to a frozen node got its 503 after 60 s, and not 10.

**Cause.** The file set the timeout for reading an answer, which starts only when the request has been sent.

**Fix.** It sets `proxy_send_timeout` too.

**Tests.** `TestProxyWaitsForAWatcherAndNotForAFrozenNode` in `internal/verify/faulttest`.

**Since removed.** Nodes now [refuse HTTP proxies](../no-http-proxy.md), and the shipped file is in `mode tcp`. It repeats nothing, so this fix and its test are gone.
