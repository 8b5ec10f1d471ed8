# haproxy-proves-lost-tail

Status: fixed.

**Found by** the second independent test of the fixes to tokens and proxies, by a model.

**How it showed.** Through HAProxy, a refetch of 0.5 to 2 MiB lost its last 10 kB, and curl gave up after 2 to 5 s. The stale PUT passed, 12 times of 12.

**Cause.** A close was proof for a second more for each 256 KiB of the answer. But that time counts from the end of the node's write, when all but what the buffers hold has arrived.

**Fix.** At most 256 KiB count, so no close is proof after 1.75 s.

**What is left.** A timeout inside that time can still pass if the answer stays lost: the tester saw it at 50 and 100 kB with a timeout of 1 s. See [haproxy-proves-lost-answer](haproxy-proves-lost-answer.md).

**Cost.** An agent that needs longer for the rest of a large answer must reuse its connection. That is likelier behind a balancer with large buffers.

**Test.** `TestProxyGivesNoTimeForWhatHadPassedItBeforeTheAnswerEnded` in `internal/verify/faulttest`. Its first form passed without the fix, since a client that says `Connection: close` has only 3 s anyway.
