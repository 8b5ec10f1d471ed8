# Explaining a slow request

## The problem

In a trial one read took 1.7 s. Its answer had no ID, no line of the log named it, and no histogram said whether a disk or a link had been slow.

## Choices

**Spans are made after the answer.** The usual way starts a span with the request and carries it in a context. Here 64 requests share each step, and a read allocates nothing.
So a request keeps five durations, most of them from one reading of the clock for its whole batch. The log's line and the spans are both made from those, by observers of the finished request.
An ordinary request pays for one more reading of the clock, a random number, a look for one header, and 30 bytes in its answer. We did not time that by itself.

**Steps end at the gateway.** `order` does not say whether the leader, a link or a disk was slow. Carrying times through the log would add bytes to every round, so two histograms answer that instead. That was wrong: [the verdicts had the times already](where-the-time-goes.md#how-it-is-measured).

**Round trips are timed by a call of their own.** Ordinary calls include the time that a replica waits for the log, and three nodes make almost none.

**Only a client's sampling makes spans.** A node that sampled for itself would need a rate to be chosen, and its slow requests are in the log already.

**Lines are limited to one a second**, since requests are slow all together.
