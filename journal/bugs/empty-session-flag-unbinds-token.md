# empty-session-flag-unbinds-token

Status: fixed.

**Found by** the independent test of the commands, by a model.

**How it showed.** `token issue --session "$TASK"`, with that variable unset, issued a token for all of the holder's sessions.

**Cause.** An empty flag was taken for one that was not given.

**Fix.** `--session` and `--read-scope` are refused if they are given and empty.

**Siblings.** A launcher that calls the route itself could send `"session": ""` with the same result, and now gets 400. An empty folder and an empty `--expires` were refused already.

**Tests.** `TestTokenCommands` in `cmd/readgate`, and `TestAnEmptySessionDoesNotWidenAToken` in `internal/server/httpapi`.
