# haproxy-throttles-loopback

Status: fixed.

**Found by** the independent test of the fixes to the commands and proxies, by a model.

**How it showed.** A GET of 4 MiB through the shipped HAProxy took 2.3 s from the same host, and 0.01 s without `tune.sndbuf.client`.

**Cause.** The fix that bounds what a proxy takes of an answer made the send buffer about the size of one of loopback's segments. Presumably each then waited for a delayed acknowledgment; that was not traced.

**Fix.** `mss 1460` on the listener, so that the buffer holds many segments.

**Siblings.** nginx did not show it.

**Cost.** Agents get no jumbo frames from HAProxy.

**Test.** `TestProxyDoesNotThrottleAnAgentOnItsOwnHost` in `internal/verify/faulttest`, which failed before.
