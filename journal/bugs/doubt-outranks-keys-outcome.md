# doubt-outranks-keys-outcome

Status: fixed.

**Found by** the independent test of the fixes to streams and tools, by a model.

**How it showed.** A keyed, chunked PUT of a repetitive text was accepted. A second copy broke off. A third, whole copy got a 400 which said that it had written nothing.

**Cause.** The body was judged as [the rest of a stream](rest-of-stream-passes.md) before its key was looked up.

**Fix.** Before a node refuses a keyed body because of another upload, it looks the key up. If the key has been used, the request can write nothing, and goes on. The same request gets its first outcome, and a real rest gets 422.

**Cost.** Such a refusal waits for one barrier and one look-up. If they fail, the answer is 503 and the doubt stays.

**Test.** `TestAKeysOutcomeOutranksTheDoubtOfItsStream` in `internal/server/httpapi`.
