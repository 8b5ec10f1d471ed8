# proxy-clock-step-hides-hold

Status: fixed.

**Found by** a model that followed up an independent test's lead, on real processes.

**How it showed.** A stale PUT's head waited in a shipped proxy for 0.4 s. Meanwhile the proxy's clock was set back by 5 s, with libfaketime, and the agent fetched the shard. The PUT was accepted 3 times of 3 behind each proxy, and 0 of 3 with no step or a step forward. A step forward of over a day gives that one request 400.

**Cause.** Both proxies measure `Proxy-Held` by the wall clock, and a negative time becomes 0. The node subtracts it on its monotonic clock, so its own wall clock plays no part.

**First attempt.** HAProxy's file now says a minute if the time comes out under minus a second. It then showed 0 of 3.

**Tried.** HAProxy 2.6's monotonic timers have no value while its rules run: after a head of 0.4 s, `%TR` was -1 and `%Ta` was 0. nginx rounds `$request_time` up to 0 itself, so its file cannot see the step. A first form of the rule, `lt -1000`, matched every request, since HAProxy's patterns have no negative numbers.

**What that left.** Any step back behind nginx, and a short one behind HAProxy. The node then gets the same bytes at the same times as for a commit that was planned after the fetch and not held, which must be accepted.

**Fix.** Nodes now [refuse HTTP proxies](../no-http-proxy.md), and the shipped file is in `mode tcp`. It passes on each byte as it comes, so no proxy's clock plays a part.

**Test.** `TestProxyDatesACommitByItsFirstByte` in `internal/verify/faulttest`.
