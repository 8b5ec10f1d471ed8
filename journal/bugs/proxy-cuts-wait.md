# proxy-cuts-wait

Status: fixed.

**Found by** the independent test of the clients and connectors, by a model.

**How it showed.** `GET /v1/session?wait=25` got 503 from HAProxy if the base URL ended in a slash, and from nginx if the session's name had an encoded slash.

**Cause.** The patterns that give such a request its long timeout were narrower than the node's parser. HAProxy's allowed no doubled slash, and nginx's looked at the decoded path.

**Fix.** Both allow doubled slashes, and nginx's looks at the URL as it came.

**Siblings.** HAProxy's patterns for operators' paths had the same gap, and are changed too. nginx's is a `location`, which can see only the decoded path; it matters only if an operator's URL names a session with a slash, and is left.

**Cost.** None.

**Test.** `TestProxyWaitsForAWatcher` in `internal/verify/faulttest` has both forms, and failed before for both proxies.
