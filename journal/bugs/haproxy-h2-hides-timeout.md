# haproxy-h2-hides-timeout

Status: fixed.

**Found by** the independent test of the connectors, by a model.

**How it showed.** An agent used httpx with HTTP/2 behind the shipped HAProxy file. Its GET timed out at a paused node, and its stale PUT was then accepted, 4 times of 4. Over HTTP/1.1 none was.

**Cause.** HAProxy changes to HTTP/2 when it sees that protocol's preface. There httpx keeps its connection after a timeout, so the proxy has no hang-up to pass on.

**Fix.** The file has `option disable-h2-upgrade`. The nodes speak only HTTP/1.1 themselves.

**Siblings.** With TLS, HAProxy 2.8 and later offer HTTP/2 by default, so the file and the rollout guide say what to add with `ssl`. nginx speaks it only when told to.

**Cost.** A client that insists on HTTP/2 is refused.

**Test.** `TestProxySpeaksNoHTTP2` in `internal/verify/faulttest`, which failed before.
