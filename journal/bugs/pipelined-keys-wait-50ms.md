# pipelined-keys-wait-50ms

Status: fixed.

**Found by** the independent test of the fixes to retries, by a model.

**How it showed.** With no fault, 300 keyed PUTs that were pipelined on one connection took 16 s, against 1.2 s at `6f358d0`.

**Cause.** A pipelined request keeps the date of the first ahead of it. The fix of [retry-overtakes-first-copy](retry-overtakes-first-copy.md) took every old commit for one that had lain in a stalled node, and each waited 50 ms in turn.

**Fix.** See [token-retry-overtakes-first-copy](token-retry-overtakes-first-copy.md): only a request's own time in the socket counts.

**Siblings.** A commit that a proxy had held waited too.

**Cost.** None.

**Test.** `TestACommitThatIsOldButDidNotLieInAStalledNodeIsNotHeld` in `internal/server/httpapi`, which failed before.
