# mcp-envelope-unchecked

Status: fixed.

**Found by** a comparison with the specifications, by a model.

**How it showed.** A `write` with a null ID got 202, and was not made. `Mcp-Name: read` with a `delete` in the body deleted. An unknown version of the protocol was served.

**Cause.** A message without a usable ID was a notification, and the protocol's headers were not read.

**Fix.** A call needs an ID, and headers must agree with the body. A notification is never refused for its headers, since no client sends a cancellation twice.

**Cost.** A request whose header names version 2026-07-28 must have `Mcp-Method` and `Mcp-Name`, as that version says.

**Tests.** `TestACallThatCannotBeAnsweredIsNotAcceptedAndDropped` and `TestMCPHeadersMustAgreeWithTheBody` in `internal/server/httpapi`.
