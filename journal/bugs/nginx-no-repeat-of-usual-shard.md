# nginx-no-repeat-of-usual-shard

Status: fixed.

**Found by** the independent test of the connectors, by a model.

**How it showed.** nginx did not repeat a commit of 16 KB or more, and shards usually have 2 to 50 KB.

**Cause.** It can repeat only a body that fitted in its buffer at the first read, and the buffer had its default size.

**Fix.** It keeps every body that is declared to be under 100,000 bytes, in however many packets it comes. That is safe now that `Proxy-Held` dates the commit.

**Cost.** Such a request takes its body's size in nginx's memory until it is answered.

**Tests.** `TestProxyRepeatsAgentsUsualRequests` in `internal/verify/faulttest`.

**Since removed.** Nodes now [refuse HTTP proxies](../no-http-proxy.md), and the shipped file is in `mode tcp`. It repeats nothing, so this fix and its test are gone.
