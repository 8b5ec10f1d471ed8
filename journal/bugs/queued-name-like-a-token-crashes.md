# queued-name-like-a-token-crashes

Status: fixed.

**Found by** reading the code, while making a request do without its parsed head.

**How it showed.** On a full node, a GET of a shard whose name had the form of a token ended the process with a nil dereference. By the code, a PUT of such a name did the same whenever it shared a batch.

**Cause.** Such a name is checked against a fresh table of tokens, and before that wait the request looked at its method. But a request that has queued, or left its batch, has given its parser back.

**Fix.** A request keeps whether it is a GET.

**Test.** `TestQueuedReadWhoseNameLooksLikeATokenIsServed` in `internal/server/httpapi`.
