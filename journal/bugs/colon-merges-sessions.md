# colon-merges-sessions

Status: fixed.

**Found by** the independent test of the clients and connectors, by a model.

**How it showed.** Without tokens, agents with the user names `task:17` and `task:18`, duly escaped in their URLs, were both the session `task`. One overwrote the other with 200.

**Cause.** Basic credentials are cut at the first colon, so the rest of the name passed for a password, and was ignored.

**Fix.** Where a user name names the session, a second colon gets 400 `ambiguous_session`, unless the password is a token. A name with a colon and a password with one are the same bytes, so both are refused.

**Siblings.** The proxy's user name has the same check. `curl -u task:17` sends only one colon, and is the user `task` by every reading.

**Cost.** An agent that names its session this way and sends an unused password with a colon must drop it.

**Test.** `TestAUserNameWithAColonIsNotCutShort` in `internal/server/httpapi`, which failed before.
