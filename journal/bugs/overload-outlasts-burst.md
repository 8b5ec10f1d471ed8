# overload-outlasts-burst

Status: fixed.

**Found by** a stress test of release 8, by a model.

**How it showed.** Three nodes on one core carried 60% of their capacity. After 15 s at twice the capacity, or after a 15 s outage, they accepted a quarter of it, and reads took 25 s with their retries. A minute later that had not changed. It needed about as many agents as ten seconds of capacity.

**Cause.** Admission bounded the requests in progress, and not the attempts under way. Every attempt was slow, over half went stale, and their agents kept the queues full.

**Fix.** Attempts that have begun go first, and new ones wait. [The journal](../admitting-attempts.md) has the design and its figures.

**Tests.** `TestFiveTimesTheLoadIsCarriedAndLeftBehind` and `TestAnOutageIsLeftBehind` in `internal/gateway/admission`.

**On real processes, with [the mended ration](../ration.md),** the script passed twice in two runs. In one the flooded nodes made 75% of their capacity, and the backlog took 50 s to clear.
**Its variant with an outage still failed, in one run:** after a minute 11,333 agents were behind, and the nodes made 59% of the capacity that had been measured at the start. That was not traced.
