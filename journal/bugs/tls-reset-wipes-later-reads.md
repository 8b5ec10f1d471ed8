# tls-reset-wipes-later-reads

Status: fixed.

**Found by** the independent test of the fixes to operators' routes, by a model.

**How it showed.** Under TLS, a `session reset` hung at a paused node, and was run again at another. When the first node woke, it ended the next agent's reads, and a stale plan passed, 3 times of 3.

**Cause.** The command waited in its handshake, and sent its request only once the node was back. So the request's first byte was new. An agent's commit on a new connection had the same gap.

**Fix.** If a node takes over 100 ms to answer a hello, a request that follows the handshake within 100 ms is dated by that hello.

**What lost.** Dating every first request by its hello would reject the commit of a pool that opens connections ahead of time, and would make each command over a long link look held up.

**Test.** `TestARequestThatWaitedForItsHandshakeIsAsOldAsItsHello` in `internal/server/httpapi`.
