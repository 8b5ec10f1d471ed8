# KB23

Status: open.

**Found by** the project's own [fault tests](../faults.md).

**How it shows.** A node that is stopping closes idle connections after `--drain`, which is 1 s by default. An agent that sends its next request just then, or that does not look at
its connection before it uses it again, loses that request. The request has not been applied.

**Cause.** HTTP/1.1 can tell a client that its connection is ending only in an answer. The client writes before it can have seen the close, and the node closes before it can have seen the request.
An agent that will ask in the next millisecond and one that has gone for good look the same until then.

**Tried, and taken out.** With a default of 30 s the test passes, since its agent thinks for 20 s. But one idle connection then made a node's stop take 30 s, and agents who think for longer are still caught.

**What was only considered.** Only not closing saves the request, and a connection may be idle for 30 minutes. An unasked 503 before the close turns the loss into an error, and is no better. So no fix is left to try.

**What an operator can do.** Set `--drain` above the agents' longest pause. Agents that send a lost request again with the same key lose nothing.

**Test.** `TestShutdownLosesNoRequestOfAnAgentThatWasThinking` in `internal/server/httpapi`, expected to fail. It also shows that a long drain is enough.
