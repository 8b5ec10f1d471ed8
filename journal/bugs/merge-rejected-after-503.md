# merge-rejected-after-503

Status: fixed.

**Found by** the independent test of limits, by a model.

**How it showed.** A PUT that could be merged got 503 in an outage. Its retry got a stored 409, with a false reason.

**Cause.** The gateway went on judging the refused commit without its content, and took it for an empty text.

**Fix.** It keeps the texts of declared shards, up to 16 MiB on a node. Past that the write is judged by its version, and no reason is made up.

**Tried, or not built.** Judging only its reads would store no rejection for a PUT that does conflict, and a fetch before the retry could then let that through.

**Test.** `TestAMergeThatHasGot503IsJudgedByItsOwnText` in `internal/node`.
