# repeat-gets-ambiguous-session

Status: fixed.

**Found by** the independent test of the fix of [repeat-across-naming](repeat-across-naming.md), by a model.

**How it showed.** Agents named their session in the URL, and also sent a header that the operator then made `--session-header`. A proxy's repeat of an applied commit got 400 `ambiguous_session`, which says that nothing was done.

**Cause.** The contradiction was refused before the node asked whether the request might be a repeat from before the change.

**Fix.** It now asks first, so such a repeat gets 503.

**Siblings.** By reading, a value under the new `--session-query` that cannot be decoded is still refused with 400 before that question.

**Cost.** None.

**Test.** A step of `TestAProxysRepeatIsNotNamedAnewAfterAChangeOfTheNaming` in `internal/server/httpapi`, which failed before.

**Since removed.** Nodes now [refuse HTTP proxies](../no-http-proxy.md), and the shipped file is in `mode tcp`. It repeats nothing, so this fix and its test are gone.
