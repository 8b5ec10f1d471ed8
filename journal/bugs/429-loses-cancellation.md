# 429-loses-cancellation

Status: fixed.

**Found by** the independent test of quotas, by a model.

**How it showed.** An MCP read's cancellation got 429, in a batch with a call or in a post of over 2 KiB. The ignored answer then replaced a stale read, so a write on that read would be accepted.
That used to take a full node. With a quota on its holder's rate, it happened on an idle one.

**Cause.** A node served a refused post only if it was short and had nothing but notices. It kept the notices of other posts only after a 503.

**Fix.** It keeps them after a 429 too, if it has the whole post. A post that is only over its holder's rate is read whole, and charged to that holder, since the node has room for it.
A full node still [loses a notice](kb11-lost-cancellation.md) that does not fit its parser's buffer.

**Sibling.** A call over the rate got a tool error that said that the node was busy. It now names the quota, as the HTTP answer does.

**Tests.** `TestA429LosesNoCancellation` and `TestACallOverTheRateIsToldOfTheQuota` in `internal/server/httpapi`.
