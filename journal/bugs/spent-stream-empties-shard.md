# spent-stream-empties-shard

Status: fixed.

**Found by** a trial of real clients, by a model.

**How it showed.** A streamed PUT got 503. urllib3 and axios sent it again with the stream used up, and the shard was emptied with 200.

**Cause.** An empty body was content like any other.

**Fix.** An empty body never replaces content, unless a digest shows that it is whole. The gateway decides that at the commit's place in the order, so it holds on every node and for every client, and answers 422.
A client that means it sends `"content": ""` to `/v1/commits`. `If-Match` and a key prove nothing, since a retry has the first copy's headers.

The same retry may also *create* an empty shard, and its client then believes its content stored. An empty chunked body is therefore refused. axios sends `Content-Length: 0` instead, so a node also refuses that
from a `User-Agent` of axios, and for two minutes after a streamed write of the same session and shard that has had no final answer. We had hoped to drop these two guesses, but they are all that guards a creation.

**What is left** is [a limit of the idea](../../docs/guarantees.md#a-body-does-not-say-that-it-is-whole). The contract has a PUT store its body byte for byte, so `curl -d ''` must create an empty shard, and a short text must replace a long one.
A retry whose first copy reached no node is byte for byte such a request, if its stream was wholly or partly spent. No rule can accept the one and refuse the other. A `Content-Digest` stops both.

**Tests.** `TestARetryWhoseStreamIsSpentEmptiesNothing`, `TestAnEmptyBodyFromAxiosEmptiesNothingOnAnyNode` and `TestARetryWithALengthOfZeroEmptiesNothingOnAnotherNode`, in `internal/server/httpapi`.
