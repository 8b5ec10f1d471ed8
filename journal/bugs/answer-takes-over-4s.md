# answer-takes-over-4s

Status: fixed for pipelines and for the end of a cut, and open for a node that stalls.

**Found by** [the check of the promises](../promises.md#on-the-released-build) and the comparison of the promises with the code, both by a model. See XA14 in [contradictions](contradictions.md).

**How it shows.** Every answer is promised within 4 s. In simulated time, two GETs are sent together on one connection to a node that is cut off. The first gets 503 in time, and the second after 7.6 s.
An answer is also late if its node stalls or has no core. With groups on six busy nodes, 40 answers came after 4 s, and no cause was found.
Three nodes that shared one core, and were all restarted under 15,000 waiting agents, took up to 4.6 s in their first five seconds. Release 8 took 4.7 s there, so the places for attempts are not the cause.

**Cause.** A pipelined request's time counts from when the node takes it up (`budget.open` in `internal/server/httpapi`). A request that has lain in a stalled node's socket keeps the last quarter of its time.

**What was tried.** [deadline-starts-at-parse](deadline-starts-at-parse.md) removed one cause. Counting a pipelined request from its arrival lost there, since it has the date of the one ahead of it, however old. A node that does not run cannot answer at all.

One 503 after 4.005 s, from a node that was cut off, has no known cause either. In simulated time such a node answered a GET, the feed and `?wait` within 3.84 s. `?wait=3` took 3.955 s, which would fit, but a stated wait is outside the promise.

[A later check](../promises.md#the-last-build) had 19 answers of 4.01 to 4.14 s in three runs, each on cores that were full or shared. All came from a node that had been cut off for 5 s or more, 0.3 to 0.6 s after the cut had healed.
It then catches up, and serves hundreds of requests that have waited. That this makes its deadlines late is a guess, which a trace of that half second could test.

**The end of a cut.** That guess was wrong, or not the whole. In simulated time, with 5,400 requests around the ends of six cuts, reads took up to 3.96 s, and 3.999 s with slower links.
A read that has waited through a cut needs a new table of tokens. At its deadline it got 150 ms more, counted from whenever it came to ask, and could then sleep for 50 ms between two fetches.
It now gets 100 ms from the deadline itself, and that sleep ends with its time. The same requests take at most 3.92 s. This was not run on real nodes.

**Pipelines.** A pipelined request's time counts from when its bytes came, and it keeps the last quarter as after a stall. But behind a request that ran out of time it keeps none.
All that the node had taken from the socket by then is refused with that one, since the socket's date may be that of later bytes.

**Cost.** A request behind a slow one has as little as 0.95 s, and one behind a 503 may get 503 untried. On slow disks, a read that was held to its deadline has less time for the tokens.

**What is left.** A request keeps that quarter after a stall, or behind a slow request that succeeded. If it then meets an outage, it takes longer than 4 s. Without the quarter, a node that resumes would refuse all that it could serve.

**Tests.** `TestAPipelinedRequestIsAnsweredInTime` and `TestAReadThatNeedsTheTokensAtItsDeadlineIsAnsweredInTime` in `internal/server/httpapi` failed before. The case "a long stall" of `TestOnlyTheClientsOwnTimeDelaysItsAnswer` is marked as expected to fail.
