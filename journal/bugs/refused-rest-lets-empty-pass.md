# refused-rest-lets-empty-pass

Status: fixed.

**Found by** the independent test of the fixes to streams and tools, by a model.

**How it showed.** A loop retried every failure with one open file. Its first node was killed, and the rest of the file got 400. The third try was empty, and emptied the shard with 200.

**Cause.** [The refusal of a rest](rest-of-stream-passes.md) ended every doubt that the broken upload cast, though the refused body had just used up the stream.

**Fix.** The refusal marks the upload as one that has come whole. A new text then passes, and an empty body does not.

**Cost.** An empty PUT that is meant gets 400 for ten minutes after such a refusal, unless the first upload is sent again. It passes with a digest, or through `/v1/commits`. The session's short PUTs of that shard hold a roll call for as long.

**Test.** `TestAnEmptyBodyIsRefusedAfterTheRestOfItsStreamWas` in `internal/server/httpapi`.
