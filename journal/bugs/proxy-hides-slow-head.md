# proxy-hides-slow-head

Status: fixed.

**Found by** the independent test of the connectors, by a model.

**How it showed.** A stale PUT paused within its headers, and its agent fetched the shard meanwhile. Behind both shipped proxies it got 200, and with no proxy 409.

**Cause.** No HTTP proxy passes a request on before its head is whole, so the node saw its first byte late.

**Fix.** `Proxy-Held` counts from the first byte that the proxy took; see [proxy-repeat-is-new-arrival](proxy-repeat-is-new-arrival.md).

**Siblings.** A small body that is slow is held too, and is dated in the same way.

**Tests.** `TestProxyDatesACommitByItsFirstByte` in `internal/verify/faulttest`.
