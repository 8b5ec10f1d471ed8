# token-retry-overtakes-first-copy

Status: fixed.

**Found by** the independent test of the fixes to retries, by a model.

**How it showed.** As [retry-overtakes-first-copy](retry-overtakes-first-copy.md), after its fix: 60 stale accepts in 600 with an issued token, and 495 in 600 with `Expect: 100-continue`.

**Cause.** The wait for an earlier copy was skipped for a commit that had already waited for anything, on the guess that its age came from that wait. But a look at the tokens counts as a wait, and may take no time. And a first copy with `Expect` awaited a round before anything filed it.

**Fix.** The connection notes when it takes up a request that has lain in its socket, and a commit waits if that was within the last 50 ms. A plain commit with `Expect` is filed before its round.

**Siblings.** The same guess caused [pipelined-keys-wait-50ms](pipelined-keys-wait-50ms.md). A retry that is too young to wait is [late-retry-overtakes-first-copy](late-retry-overtakes-first-copy.md). A copy whose upload is under way without `Expect` was fixed with that.

**Cost.** A key that came with `Expect` and was refused as bad input stays filed, so a corrected request with that key, sent after a read, can be rejected once.

**Tests.** `TestRetryIsDatedByAFirstCopyThatWaitsToBeToldToGoOn` in `internal/server/httpapi`, and a test of the gateway's wait. Both failed before. That wait has since been [replaced](late-retry-overtakes-first-copy.md), and the cost above has gone with it. `TestRetryThatAStalledNodeTakesUpFirstIsDatedByItsFirstCopy` has the case of an issued token.
