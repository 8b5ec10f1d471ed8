# balancer-and-end-of-stream

Status: fixed.

**Found by** an independent test of proof by close, by a model, through the shipped HAProxy file with the balancer listed.

**How it showed.** A client of HTTP/1.0 dropped the answer to a refetch, and its stale commit was accepted 30 times of 30.
A client of HTTP/1.1 that said `Connection: close` and read until the end of the stream hung, 10 times of 10.

**Cause.** HAProxy turns a reset into a close once the node has ended its stream. So the node left its stream open for as long as an idle one, but only under HTTP/1.1.

**Fix.** Behind a listed balancer, each client whose request ends its connection has 3 s to close first. The node then closes, and the fetch does not help.
No stale commit of 30 was accepted, and no client of 10 hung.

**Cost.** There, a client that reads until the end of the stream gets its answer but stays rejected, also under HTTP/1.0. The node sees the same from it as from one that drops the answer later.

**Tests.** `TestBehindABalancerACloseProvesNothingOnceTheNodeHasEndedItsStream` in `internal/server/httpapi`.
