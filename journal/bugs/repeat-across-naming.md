# repeat-across-naming

Status: fixed.

**Found by** the independent test of the connectors, by a model.

**How it showed.** A node was paused with keyless commits in it, and `--session-header` was changed. nginx repeated them at another node after 10 s, and they got 400 `no_session`, which says that nothing was done. 15 of 126 had been applied.

**Cause.** The repeat was named afresh. A proxy's key belongs to a session, so under another name the node found no outcome. A repeat that got a valid name was judged as a new commit.

**Fix.** A node notes when it first used each naming. A write with a proxy's key that the proxy has held since before then gets 503, unless the URL, `Agent-Session` or the token names its session.
The node believes a hold of over 20 ms, as it does for dating. A shorter one would need the first copy, the change and the loss of a node within that time.

**Siblings.** A reset and an MCP post take the same path. A token that was revoked meanwhile gets 401, which the shipped proxies already turn into 503.

**Cost.** Once the naming has ever been changed, a held write that is the first request of a node that has just started gets a needless 503.

**Test.** `TestAProxysRepeatIsNotNamedAnewAfterAChangeOfTheNaming` in `internal/server/httpapi`, which failed before.

**Since removed.** Nodes now [refuse HTTP proxies](../no-http-proxy.md), and the shipped file is in `mode tcp`. It repeats nothing, so this fix and its test are gone.
