# haproxy-takes-shard-for-admin-path

Status: fixed.

**Found by** the independent test of the commands, by a model.

**How it showed.** A GET of `specs/v1/admin/users.md` was not repeated when its node died, and waited two minutes for a frozen one.

**Cause.** The rule for operators' paths matched anywhere in the path.

**Fix.** It is anchored, after any `/s/` and `/t/` prefixes.

**Siblings.** nginx's rule was anchored, but knew only the `/t/` prefix.

**Tests.** `TestProxyRepeatsAgentsUsualRequests` in `internal/verify/faulttest`.

**Since removed.** Nodes now [refuse HTTP proxies](../no-http-proxy.md), and the shipped file is in `mode tcp`. It repeats nothing, so this fix and its test are gone.
