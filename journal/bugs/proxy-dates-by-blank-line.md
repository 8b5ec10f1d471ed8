# proxy-dates-by-blank-line

Status: fixed.

**Found by** the independent test of the connectors, by a model.

**How it showed.** A raw client had one connection for GETs and one for PUTs, and sent a blank line after each body. Behind either shipped proxy 7 of its 8 honest writes got `unread_target`. None of the eleven HTTP libraries in that test does so.

**Cause.** Both proxies take the blank line for the first byte of the next request, so `Proxy-Held` covers all the time that the connection was idle.

**First attempt.** None is possible in the node. It gets the same bytes for these two histories:
1. A blank line came, the agent fetched on another connection, and then it planned and sent its commit.
2. The commit's first byte came, the agent fetched, and then the rest of the commit came.

Rule 11 forbids accepting the second. Neither proxy gives a time for the request line apart from what came before it, and a later time would hide a slow head.
The agent's next attempt is dated after that fetch, and so gets through unless the shard has changed again.

**Fix.** Nodes now [refuse HTTP proxies](../no-http-proxy.md), and the shipped file is in `mode tcp`. The node sees the blank line itself, and skips it.

**Test.** `TestProxyDatesNoCommitByABlankLineBeforeIt` in `internal/verify/faulttest`.
