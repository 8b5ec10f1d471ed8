# mcp-signal-cancels-answered-read

Status: open.

**Found by** the independent test of real clients, by a model.

**How it showed.** An agent on the official TypeScript SDK 1.32.3 gave each call `AbortSignal.timeout(1000)`, and thought for 2 s before it wrote. Each write got `unread_target`, in three runs of five attempts. With the SDK's `timeout` option it was accepted at once.

**Cause.** The SDK leaves its listener on the signal, and so sends `notifications/cancelled` for a call that it has long since returned. A notice undoes its read however late it comes.

**Attempts.** None was built. MCP lets a server ignore a late notice. But a client that was stalled with the answer in its socket, and then gives it up, sends the same bytes at the same times. Its stale plan would pass.
The rejection could at least say that the read was cancelled. That takes a new field in the stored outcome, and would not let the agent write.

**Test.** `TestNoticeThatComesLongAfterItsAnswerLetsAnAgentWrite` in `internal/node`, which is marked as expected to fail.
