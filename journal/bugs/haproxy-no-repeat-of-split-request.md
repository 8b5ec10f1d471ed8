# haproxy-no-repeat-of-split-request

Status: fixed.

**Found by** the independent test of the connectors, by a model.

**How it showed.** HAProxy did not repeat a small commit whose body came in a second packet, as Python's clients send it.

**Cause.** It keeps a copy only of a request that is whole when it is first sent, and it sent the head at once.

**Fix.** It waits up to 500 ms for the body's end or a full buffer. `Proxy-Held` counts that time.

**What failed.** `http-request wait-for-body` was the suggestion, and its manual says only that it waits. When its time ran out, HAProxy 2.6.12 answered 408, which would have refused every slow upload. An inspection delay does what was wanted.

**Siblings.** nginx had the same limit; see [nginx-no-repeat-of-usual-shard](nginx-no-repeat-of-usual-shard.md).

**Cost.** A slow upload reaches its node 500 ms later. One that expects `100 Continue` is not waited for, and so is not repeated.

**Tests.** `TestProxyRepeatsAgentsUsualRequests` in `internal/verify/faulttest`.

**Since removed.** Nodes now [refuse HTTP proxies](../no-http-proxy.md), and the shipped file is in `mode tcp`. It repeats nothing, so this fix and its test are gone.
