# haproxy-refuses-unencoded-query

Status: fixed.

**Found by** the independent test of the clients and connectors, by a model.

**How it showed.** curl's `?prefix=résumés/` got HAProxy's own 400, in HTML. A node and nginx list the folder.

**Cause.** curl does not percent-encode a query, and HAProxy refuses bytes over 127 in a URL.

**Fix.** `option accept-invalid-http-request` lets them through. It also admits bad names of headers, by which one request could be hidden in another on a shared connection, so a rule refuses those.

**What failed.** An `http-error` for 400 that says to encode the URL was never sent: HAProxy 2.6 has a fixed answer for a request that it cannot parse.

**Tests.** `TestProxyPassesOnAQueryAsCurlSendsIt` in `internal/verify/faulttest`.
