# s3-ranged-404-no-fetch

Status: intended.

**Found by** the independent test of clients and parts, by a model.

**How it showed.** A 404 for `Range: bytes=5-` cleared no stale read, though the page on S3 said that any 404 would.

**Cause.** The page was wrong. By rule 1 a GET whose range starts later counts like a HEAD.

**Fix.** The page says so. The rejection already told the agent to leave the range out.

**Cost.** None.

**Test.** `internal/server/httpapi/reads_test.go` has the rule.
