# refused-line-take-ends-node

Status: fixed.

**Found by** the independent check of a record against the promises, by a model.

**How it showed.** A session's take of a line got `nothing_to_take`. Its next take went to a node that was cut off, and got 503. When the network came back, that node panicked.
It happened in both of two runs under faults, on three nodes and on six.

**Cause.** A node goes on judging a commit that got 503, from a copy without its content. A take's old text is no mere content: it says which read the take repeats. The copy had left it out.

**Fix.** The copy keeps that text.

**Test.** `TestARepeatedBlindOperationSurvivesA503` in `internal/node`, for both kinds of take and for `add`.
