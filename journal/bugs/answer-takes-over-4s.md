# answer-takes-over-4s

Status: open.

**Found by** [the check of the promises](../promises.md#on-the-released-build) and the comparison of the promises with the code, both by a model. See XA14 in [contradictions](contradictions.md).

**How it shows.** Every answer is promised within 4 s. In simulated time, two GETs are sent together on one connection to a node that is cut off. The first gets 503 in time, and the second after 7.6 s.
An answer is also late if its node stalls or has no core. With groups on six busy nodes, 40 answers came after 4 s, and no cause was found.
Three nodes that shared one core, and were all restarted under 15,000 waiting agents, took up to 4.6 s in their first five seconds. Release 8 took 4.7 s there, so the places for attempts are not the cause.

**Cause.** A pipelined request's time counts from when the node takes it up (`budget.open` in `internal/server/httpapi`). A request that has lain in a stalled node's socket keeps the last quarter of its time.

**What was tried.** [deadline-starts-at-parse](deadline-starts-at-parse.md) removed one cause. Counting a pipelined request from its arrival lost there, since it has the date of the one ahead of it, however old. A node that does not run cannot answer at all.

One 503 after 4.005 s, from a node that was cut off, has no known cause either. In simulated time such a node answered a GET, the feed and `?wait` within 3.84 s. `?wait=3` took 3.955 s, which would fit, but a stated wait is outside the promise.

[A later check](../promises.md#the-last-build) had 19 answers of 4.01 to 4.14 s in three runs, each on cores that were full or shared. All came from a node that had been cut off for 5 s or more, 0.3 to 0.6 s after the cut had healed.
It then catches up, and serves hundreds of requests that have waited. That this makes its deadlines late is a guess, which a trace of that half second could test.

**Test.** `TestAPipelinedRequestIsAnsweredInTime` in `internal/server/httpapi` is marked as expected to fail. It shows only the pipelined case.
