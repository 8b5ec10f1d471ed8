# blank-line-hides-pipelining

Status: fixed.

**Found by** the independent test of the connectors, by a model.

**How it showed.** A CRLF after a request's body hid the PUT that was pipelined behind it, 5 times of 5.

**Cause.** The node read the socket only if it had nothing pending, and the blank line was pending.

**Fix.** It reads on until the socket is empty or it has a kilobyte, and a kilobyte of anything counts as a request. The script now gets 409, 5 times of 5.

**Siblings.** [get-with-body-hides-pipelining](get-with-body-hides-pipelining.md), which the first fix missed: it only dropped the blank lines.

**Cost.** None.

**Test.** `TestBlankLineHidesNoPipelinedCommit` in `internal/server/httpapi`.
