# changed-naming-renames-sessions

Status: fixed.

**Found by** reading the caveats in the docs, by a model.

**How it showed.** bob, named by his Basic user, read `budget`, and ann changed it. After `cluster set --session-from address` his session was his address, which had read nothing. The command gave no warning.

**Cause.** Reads are filed under a name, and a change of the naming moved none. Only a sentence in the docs said to start such agents again.

**Fix.** A change that can rename a session is refused, unless the operator says that those agents have stopped, as for an epoch. Those are a change of `--session-from`, the change or removal of a header, cookie or parameter, and a new one where connections name sessions.
A removal counts because an addition may follow it. Other additions, and changes of the networks, give a request its old name or a 400.

**Not taken.** A quarantine would also stop every agent whose name stays, and its lift needs the same word. Reads cannot be moved, since no node knows an agent's new name before its next request.

**Cost.** The word is needed also if no agent has started yet. A node of version 7 does not ask for it.

**Tests.** `renaming_test.go` in `cmd/readgate` and in `internal/core/cluster`.
