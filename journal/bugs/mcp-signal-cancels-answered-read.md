# mcp-signal-cancels-answered-read

Status: open.

**Found by** the independent test of real clients, by a model.

**How it showed.** An agent on the official TypeScript SDK 1.32.3 gave each call `AbortSignal.timeout(1000)`, and thought for 2 s before it wrote. Each write got `unread_target`, in three runs of five attempts. With the SDK's `timeout` option it was accepted at once.

**Cause.** The SDK leaves its listener on the signal, and so sends `notifications/cancelled` for a call that it has long since returned. A notice undoes its read however late it comes.

**Why any fix is weaker.** MCP lets a server ignore a late notice. But take these two histories:

1. An agent reads a shard and is shown it. Its signal fires after 1 s, and it writes after 2 s.
2. A client stalls with the answer in its socket. After 1 s it reads it, finds its time up, drops it and cancels. The agent then writes a plan that it had before.

They send the same bytes at the same times, and the second must be rejected.

| tried on paper | why not |
|---|---|
| ignore a notice that comes long after the answer was acknowledged | accepts the second history |
| take a write's `version` for proof that the answer was read | a rejection's `current` and a listing give the same number |

**What has changed.** From version 10 the rejection says that the client has cancelled a call, and names `signal` and `timeout`. It had only said to read the shard, which the agent had just done. The verdict is the same, so this agent still cannot write.
A session does not keep which read a notice undid. So a HEAD of the shard beside another call's notice gets the same words, and their advice is right there too. A rejection that shows its changes keeps its own words, since its receipt needs no read.

**Test.** `TestNoticeThatComesLongAfterItsAnswerLetsAnAgentWrite` in `internal/node`, which is marked as expected to fail. `TestARejectionSaysThatItsReadWasCancelled` in `internal/server/httpapi` has the message.
