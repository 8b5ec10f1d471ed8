# spent-stream-empties-shard

Status: narrowed, still open.

**Found by** a trial of real clients, by a model.

**How it showed.** A streamed PUT got 503. urllib3 and axios sent it again with the stream used up, and the shard was emptied with 200.

**Cause.** An empty body was content like any other.

**Fix.** An empty chunked body is refused. axios sends `Content-Length: 0` instead, so for two minutes a node also refuses that after a streamed write of the same session and shard that has had no final answer. Every node refuses it from a `User-Agent` of axios, which costs such a client the raw way to write an empty shard.

**What is left.** A retry by a Node client with another `User-Agent` that reaches another node, or whose first copy reached none, is byte for byte a request to empty the shard. So is one without a key whose accept was lost on the way back. A stream that is partly spent gives a retry with only its end. A `Content-Digest` stops all of these, and `readgate revert` undoes them.

**Tests.** `TestARetryWhoseStreamIsSpentEmptiesNothing`, `TestAnEmptyBodyFromAxiosEmptiesNothingOnAnyNode`, and `TestARetryWithALengthOfZeroEmptiesNothingOnAnotherNode`, which is expected to fail, in `internal/server/httpapi`.
