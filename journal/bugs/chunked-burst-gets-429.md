# chunked-burst-gets-429

Status: fixed.

**Found by** a tester, a model, which listed it as a lead.

**How it showed.** On an idle cluster, 7 of 30 simultaneous chunked uploads of 1.25 MiB got 429.

**Cause.** An upload is refused early if the work of those on their way would take too long. A chunked one of over 1 MiB was counted at its limit of 4 MiB, so about 25 filled that allowance.

**Fix.** It still gets memory for its limit, so that it can always finish. But its work is estimated from the size that it has reached, as if that were its `Content-Length`.

**Siblings.** [chunked-upload-reserves-limit](chunked-upload-reserves-limit.md) was the same mistake for memory.

**Cost.** Twice as many chunked uploads of 4 MiB are let in from one burst, so under overload more of them are refused late.

**Test.** `TestABurstOfChunkedUploadsFaresAsIfTheirLengthsWereKnown` in `internal/server/httpapi`. Five of its 30 chunked uploads were refused before.
