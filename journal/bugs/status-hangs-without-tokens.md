# status-hangs-without-tokens

Status: fixed.

**Found by** a model that ran real processes, and had not written the code.

**How it showed.** After a vouch, three of six nodes had exited, and `readgate cluster status` printed nothing for a minute. With no quorum, `GET /v1/admin/tokens` was not answered within 4 s either.

**Cause.** Since the first admin token [can be retired](join-revives-admin-token.md), it is checked against the table of tokens before an operator's answer is sent. That check had a stream's minute to fetch the table, even for a 503 that had used up the request's time.
The status lists the tokens, to warn of observe mode, and no replica of the table could be reached.

**Fix.** A 503 shows nothing, and is sent with no check. For any other whole answer the check waits for `--timeout` at most.

**Cost.** None. The first admin token still needs the table for whatever shows or changes data, and the page on access says what to do if that is lost.

**Test.** `TestTheFirstAdminTokenIsAnsweredInTimeWithoutTheTable` in `internal/server/httpapi`.
