# paused-node-names-session-by-old-rule

Status: fixed.

**Found by** the independent test of the fixes to replicas and tokens, by a model.

**How it showed.** A node was paused or cut off while `cluster set` changed how sessions are named. It filed the first read of an agent that started after the change under the old name, so that agent's stale plan was accepted, in 5 of 6 tries.

**Cause.** A node names a request's session by its own map, before any barrier. The leader checked the version of the rules for a commit's verdict, but not for a read, or for the name.

**Fix.** The naming counts its changes, and a name that rests on it carries that count. Every result of the sequencer has the count at its position. A read that was placed under another count is withdrawn, and gets 503.
A commit or a reset is refused in the same way when it is judged, and the leader places it only under the rules that it was judged by. A name from the URL, `Agent-Session` or the token is the same under every naming, so it is never held up.

**Not done.** Making `cluster set` wait for every node would not do, since a paused node does not know that its map is old. Serving the request again under its new name would spare the 503,
but a request's headers are gone by the time of its round, and keeping them would cost every request a copy.

**Siblings.** Listings, diffs, commits, resets, `GET /v1/session` and MCP's cancellations all had the bug. The last two are no reads or commits, and no client sends a cancellation twice. So for those the node asks the leader for the settings, and names the session again.
Three things are left as they were. A node that has missed the change gives 400 `no_session` to a request that only the new naming can name. It replays a key's outcome from its own replica, without the leader, if the old session used the same key.
And a cancellation that a cut-off node can only keep for later goes to the old session, so it is lost, as in [kb11-lost-cancellation](kb11-lost-cancellation.md).

**Cost.** Requests that are in flight during a change of the naming get one 503, unless the URL, `Agent-Session` or the token names their session. For the same sessions, `GET /v1/session` and a cancellation take one more round. Each result has one more byte.

**Tests.** Those in `internal/server/httpapi/renaming_test.go`, of which all that name a session by the naming fail without the fix. The finder's script, on real processes, had 0 of 6 stale plans accepted: three reads got 503, and three plans 409.
