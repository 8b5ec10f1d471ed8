# proxy-keeps-notice-unspent

Status: open.

**Found by** the independent test of the clients and connectors, by a model.

**How it showed.** A client sent no `Mcp-Session-Id` and used one request ID for every call. After one cancellation, every keyless write behind a shipped proxy got `cancelled`, and not only the next.

**Cause.** A commit with a proxy's key does not spend a notice, because the proxy's repeat of it would then pass for a new call, and a cancelled write would be applied. See [one-notice-cancels-many](one-notice-cancels-many.md).

**What was considered, and not built.** The refusal could use up the proxy's key as it spends the notice. But a refusal is not an outcome of a key, so that needs a new stored form. The client breaks JSON-RPC's rule on IDs, nothing wrong is accepted, and it gets through after its next read.

**Test.** `TestANoticeRefusesOneWriteOnlyBehindAProxy` in `internal/server/httpapi`, which is expected to fail.
