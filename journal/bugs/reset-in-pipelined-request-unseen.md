# reset-in-pipelined-request-unseen

Status: fixed.

**Found by** `TestRollCallFindsAResetBehindAPipelinedRequest`, which failed in about one run of seven under load.

**How it showed.** A client sent a fetch with half of another request behind it, and reset the connection with the answer unread. A roll call could end before the fetch was taken back.

**Cause.** The connection left the roll call's list just before its take-back.
Our first guess was that the broken request ends its connection with no look for a reset. Adding such a look changed nothing, and tests of that passed without it, in plain and under TLS.

**Fix.** The connection leaves the list after its take-back.

**Cost.** None.

**Test.** That test, in `internal/server/httpapi`. It then passed 120 runs of 120.
