# waits-omit-pauses

Status: fixed.

**Found by** the independent test of the dashboard, by a model.

**How it showed.** A node was paused for half of each second. Its clients' p99 was 485 ms, and the page showed 2 to 12 ms.

**Cause.** A wait was counted from when the node read the request, and so left out the time in the socket.

**Fix.** The plots and `request_duration_seconds` add that time, by the date that [the request's deadline](deadline-starts-at-parse.md) goes by. A trace and its steps still begin at the reading.

**Cost.** None in speed. A busy node's figures rise by the wait for its tick, which its clients have always had.

**Test.** `TestAReportedWaitIncludesTheTimeInTheSocketOfAStalledNode` in `internal/server/httpapi`.
