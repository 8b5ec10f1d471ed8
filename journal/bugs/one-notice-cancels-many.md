# one-notice-cancels-many

Status: (a) is fixed. (b) is a limit of the idea, and only rejects.

**Found by** the independent check of a record against the promises, by a model.

**How it showed.** A client sent no `Mcp-Session-Id`, and gave every call the ID 1. (a) After one notice, all its keyless writes were refused for two minutes. (b) One notice undid all its earlier reads, so that ten writes got `unread_target`.

**Cause.** (a) Only a read could spend a notice. (b) A notice undoes every record with its ID.

**Fix of (a).** A commit that a notice refuses logs that the notice is spent. Behind a proxy that [needed more](proxy-keeps-notice-unspent.md).

**Why (b) stays.** Undoing only the newest record is a few lines, but guesses. These two histories are the same bytes in the same order:
1. One client reads X and then Y, both with ID 1, and cancels the read of Y.
2. Two clients of one session, each with its own count, read X and Y. The first gives up on X, and cancels it.

In the second, sparing X lets the session overwrite text that it never saw. Undoing the newest two only moves the line to three clients. So both are undone, and the agent gets through once it has read again.
The connection does not tell them apart either: a library reads an answer that its caller has given up on, and then uses that connection again. Nor does time, since no timeout is known.
A client whose IDs differ, as JSON-RPC requires, or that sends the `Mcp-Session-Id` which it was given, never meets this.

**Cost.** One more event for a refused commit.

**Tests.** `TestANoticeRefusesOneWriteOnly`, and for (b), expected to fail, `TestANoticeUndoesOneEarlierReadOnly`, in `internal/server/httpapi`.
