# expect-401-lets-rest-pass

Status: fixed.

**Found by** the second independent test of the fixes to tokens and proxies, by a model.

**How it showed.** A stream said `Expect: 100-continue`, did not wait, and got 401 for an expired JWT. Its rest became the shard, 12 times of 12.

**Cause.** The fix of [renewed-token-upload-gets-400](renewed-token-upload-gets-400.md) decided at the 401, when none of the body had come yet.

**Fix.** If any of the body comes after the answer, the upload leaves its doubt as the connection ends. The end of TLS does not count.

**Test.** `TestTheRestOfAStreamIsRefusedAfterItsTokenHadExpired` in `internal/server/httpapi`.
