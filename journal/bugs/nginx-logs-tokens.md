# nginx-logs-tokens

Status: fixed.

**Found by** the independent test against the specifications, by a model.

**How it showed.** When a node was lost, nginx's error log had each request's URL, with the token in its `/t/`.

**Cause.** The file turned off only the access log. nginx adds the request's line to every message about a request, at any level.

**Fix.** That server's error log goes to `/dev/null`.

**Cost.** nginx no longer says that it has lost a node. `readgate cluster status` does.

**Test.** `TestNginxKeepsNoBodyOrTokenOnItsDisk` in `internal/verify/faulttest`.
