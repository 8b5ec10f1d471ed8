# misplaced-token-is-logged

Status: fixed.

**Found by** the independent test of the logs and spans, by a model.

**How it showed.** `readgate token revoke rg_...`, with the secret in place of the ID, revoked nothing, and wrote the secret into the log.
So did `?access_token=` on an operator's request. A token given as both the Basic user name and the password, or after `/v1/shards/`, went into the log and the spans as a name.

**Cause.** Only the places where a token belongs were left out. Paths, queries and names were logged as they came.

**Fix.** Each string in a log line, and each name in a span, has anything of a token's form replaced by `rg_[hidden]`. An admin token that an operator has made up has no such form.

**Sibling.** A commit with a name of 500 KB was refused, and then logged and exported with all of that name. A name over the limit is now left out.

**Tests.** `TestLogsAndSpansHaveNoMisplacedTokenOrEndlessName` in `cmd/readgate`.
