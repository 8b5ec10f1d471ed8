# revoked-token-chunks-starve-node

Status: fixed. It was never released.

**Found by** the second independent test of the fixes to tokens and proxies, by a model.

**How it showed.** Beside PUTs of one-byte chunks with a revoked token on 900 connections, three agents made about 25 requests in 10 s, in place of 600 or more.

**Cause.** The fix of [tokenless-chunks-starve-node](tokenless-chunks-starve-node.md) still used up the stream of a token that had ended, outside admission.

**Fix.** Before a 401 the node reads only the stream's first KiB, which is all that it needs to know a rewound retry. The agents then made 642 requests, in one run.

**Test.** `TestOnlyTheStartOfAStreamIsReadIfItsTokenHasEnded` in `internal/server/httpapi`.
