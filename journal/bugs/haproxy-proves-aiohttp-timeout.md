# haproxy-proves-aiohttp-timeout

Status: fixed.

**Found by** the independent test of the fix for HAProxy, by a model.

**How it showed.** Under TLS, an aiohttp refetch timed out after 2 s of loss, and the stale PUT passed, 6 times of 6.

**Cause.** asyncio ends TLS and goes on reading. So it swallowed the answer when that came, and sent no reset.

**Fix.** A close that comes that late is no proof; see [haproxy-proves-lost-answer](haproxy-proves-lost-answer.md).

**Test.** `TestProxyLeavesTheConnectionOpenForAClientThatAlwaysClosesTooLate` in `internal/verify/faulttest`.
