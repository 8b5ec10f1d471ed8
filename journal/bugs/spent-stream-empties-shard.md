# spent-stream-empties-shard

Status: fixed.

**Found by** a trial of real clients, by a model.

**How it showed.** A streamed PUT got 503. urllib3 and axios sent it again with the stream used up, and the shard was emptied with 200.

**Cause.** An empty body was content like any other.

**Fix.** An empty body is refused unless a program declared it empty. urllib3's retry is an empty chunked body. Node's has `Content-Length: 0`, but Node writes that after `Host` and `Connection`, and a length that its caller gave before them.
That order held on Node 20 for `node:http`, axios, got and node-fetch, and every node refuses it. The `User-Agent` of axios is refused too, since a proxy may change the order.
And for ten minutes the nodes refuse any empty body after a streamed write of the same session and shard that has had no final answer.
A stream that is only partly spent has [a record of its own](rest-of-stream-passes.md).

**Tried, and taken out.** `83f9bc3` refused every empty body over a shard with content, unless it came with a digest. That needs no guess, but breaks the contract and programs that empty a shard with `curl -d ''`.

**What is left** is [a limit of the idea](../../docs/guarantees.md#limits-of-the-idea). The contract has a PUT store its body byte for byte, so a declared empty body must empty a shard, and a short text must replace a long one.
A retry whose first copy reached no node is byte for byte such a request, if its stream was partly spent, or if its head is one that other clients send on purpose.
Node's is such a head if its caller sets `Connection`, or sets no header at all and keeps no connections. A `Content-Digest` stops all of these.

**Tests.** `TestARetryWhoseStreamIsSpentEmptiesNothing`, `TestAnEmptyBodyFromAxiosEmptiesNothingOnAnyNode` and `TestARetryWithALengthOfZeroEmptiesNothingOnAnotherNode`, in `internal/server/httpapi`.
