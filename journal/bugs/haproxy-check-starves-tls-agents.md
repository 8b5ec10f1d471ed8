# haproxy-check-starves-tls-agents

Status: fixed.

**Found by** the independent test of the fix for HAProxy, by a model.

**How it showed.** At a round trip of 120 ms, aiohttp and Java under TLS never got through after a conflict. That was never released.

**Cause.** After a close that took over 100 ms, [the first fix](haproxy-proves-lost-answer.md) demanded a reset. These clients keep their socket for the node's farewell.

**Fix.** The second byte, and that demand, are gone.

**Test.** `TestProxyProvesTheAnswerOfAClientThatClosesSoonOrLate` in `internal/verify/faulttest`.
