# haproxy-proves-answer-after-longer-loss

Status: fixed.

**Found by** the independent test of the fix for HAProxy, by a model.

**How it showed.** A refetch timed out after 1 s of a loss that lasted 2 s, and the stale PUT passed, 6 times of 6.

**Cause.** The first fix took a reset between its two bytes for the client's answer to the first. HAProxy's retransmission had drawn it.

**Fix.** A close that comes that late is no proof; see [haproxy-proves-lost-answer](haproxy-proves-lost-answer.md).

**Test.** `TestProxyLeavesTheConnectionOpenForAClientThatAlwaysClosesTooLate` in `internal/verify/faulttest`.
