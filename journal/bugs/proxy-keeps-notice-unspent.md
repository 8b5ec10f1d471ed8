# proxy-keeps-notice-unspent

Status: fixed.

**Found by** the independent test of the clients and connectors, by a model.

**How it showed.** A client sent no `Mcp-Session-Id` and used one request ID for every call. After one cancellation, every keyless write behind a shipped proxy got `cancelled`, and not only the next.
The docs said that this ended after two minutes. But a notice is forgotten only at the session's next read or notice, so a client that only writes was refused for good.
A later independent test, by a model, showed that with the official Go SDK, run as one process for each call: 10 of 10 appends were refused over 180 s. Its script passes after the fix.

**Cause.** A commit with a proxy's key did not spend a notice, because the proxy's repeat of it would then pass for a new call, and a cancelled write would be applied. See [one-notice-cancels-many](one-notice-cancels-many.md).

**Fix.** Such a commit now spends the notice like any other. Just before that it logs a second notice, whose ID is the hash of its session and the proxy's key.
Only the copies of that one request look for that ID, and nothing spends it. No stored form changes.

**What lost.** The repeat could be told from a new call by `Proxy-Held`, which dates it before the notice was spent. But that date is good only to 20 ms, and leaves out the repeat's own way to the node, so a cancelled write could get through.
Storing the refusal as the outcome of the proxy's key would be exact, but needs a new kind of outcome.

**Siblings.** A read spent the notice too, after which the repeat of a refused write was applied. The second notice stops that as well.

**Not changed.** A notice that has met no call still has no end until the session's next read or notice, and a reset leaves it. It can refuse one write, and the docs now say "at least two minutes".

**Cost.** Two more events for a cancelled commit behind a proxy.

**Test.** `TestANoticeRefusesOneWriteOnlyBehindAProxy` in `internal/server/httpapi`, which failed before.

**Since removed.** Nodes now [refuse HTTP proxies](../no-http-proxy.md), and the shipped file is in `mode tcp`. It repeats nothing, so this fix and its test are gone.
