# proxy-repeat-is-new-arrival

Status: fixed.

**Found by** the independent test of the connectors, by a model.

**How it showed.** A stale commit went to a frozen node. Two seconds later its agent fetched the shard in a parallel call. The proxy repeated the commit on another node, and it got 200.

**Cause.** The second node dated the commit by the arrival of the repeat.

**Fix.** Each copy carries `Proxy-Held`, the time since the proxy took the request's first byte, and the node dates it that much earlier. Both proxies resend the very bytes that they built for the first copy, so the header has to be made elsewhere.

- HAProxy has two stages in one process. The first notes the time and repeats. The second works out the header, and makes one attempt. It does not even retry a connection, since a timeout there would add 0.5 s that the header lacks.
- nginx keeps a body of under 100,000 bytes, and builds the repeat in a named location. Its own repeats are limited to 20 ms, which covers a refused connection.

Neither remembers which node it has tried, so both leave a node out after one failure. nginx lists the nodes again as backups, so that it never leaves all out.

**What failed.** HAProxy 2.6 gives -1 for `%TR` in a rule, so the first byte's time is the sum of `%Ts%ms`, `%Th` and `%Ti`. `req.hdr_val` cut that to 32 bits, and every request seemed 57 years old. I did not build a header with the time of day, since a node whose clock is ahead would then reject honest agents for ever.

**Cost.** - HAProxy's CPU for a request with 10 KB rose from 250 to 320 µs to 500 to 550 µs, in three alternating runs of 1,000 requests on one connection, on a busy machine. nginx's went from 260 to 280 µs to 270 to 320 µs.
- A request that HAProxy cannot repeat gets 503 if it is the first to meet a node that has stopped. It used to go to the next node.
- nginx repeats once, and not twice. An upload of under 100,000 bytes that takes over 30 s is too old for the node by the time that nginx passes it on (read, not run).

**Tests.** `TestProxyDatesACommitByItsFirstByte` in `internal/verify/faulttest`. It also checks that a connection's idle time is not counted.

**Since removed.** Nodes now [refuse HTTP proxies](../no-http-proxy.md), and the shipped file is in `mode tcp`. It repeats nothing, so this fix and its test are gone.
