# short-length-cuts-shard

Status: narrowed. What is left is a limit of the idea.

**Found by** the independent test of the code against its libraries and protocols, by a model.

**How it showed.** A PUT whose framing ended before its bytes did got 200, and cut its shard short. One client counted characters for its `Content-Length`, so `travel: 90000` was stored as `travel: 9`.
Another gave requests 2.28 a generator with an empty piece, which that sends as the last chunk. `d6ae0848` has it too.

**Cause.** A node believed the framing, as HTTP allows. It looked at the bytes behind a body only to date a pipelined request.

**Fix.** A write by HTTP or S3 gets 400, and its connection ends, if what has already come behind its body cannot begin a request. The node looks when the body has been read, and again after a roll call for uploads. It waits only after a last chunk.
It takes from the socket only what it would take before the answer, where pipelining is still judged. Blank lines, a repeated last chunk and any start of a request pass. MCP needs no check, since a post that is cut does not parse.

**What no node can see.** These two histories are the same until after the answer:

1. A client sends `Content-Length: 9` and `travel: 9`, and means that. It must be accepted.
2. A client sends the same bytes, and `0000` once the node has looked.

No wait tells them apart, since the rest can come later still. It also passes if the rest is only line ends, or could begin a request, as a word in capitals does.
Of 200 generators with an empty piece, on loopback, 185 were refused and 15 were cut. Of 100 short lengths whose bytes were sent in one call, with 100 B to 3 MiB stated, all were refused.
An HTTP proxy never passes the rest on: the independent test of this fix, by a model, had 12 of 12 cut behind nginx and HAProxy.
The node sees its socket as of the last poll. Without the Linux poller it sees only what it has read with the body.

**A short wait** now follows a last chunk: the second look comes 5 ms after it at the earliest. These are two alternating runs of 200 streams on three processes, on a busy machine.

| cut, if the client pauses after its empty piece for | no wait | 5 ms |
|---|---|---|
| no time | 15, 1 | 0, 0 |
| 1 ms | 151, 61 | 1, 1 |
| 20 ms | 200, 200 | 199, 198 |

So it saves a generator that has its pieces at hand, and none that waits for a model. A stated length gets no wait, since every one whose bytes were sent in one call was already refused.

**Cost.** A chunked PUT without a digest takes at least 5 ms, in which its roll call runs. A client that sends other bytes behind a whole body is refused too. A body that was read straight from the socket takes one more system call.

**Tests.** `TestAWriteThatGoesOnAfterItsStatedEndIsRefused` and `TestOnlyWhatCannotBeginARequestRefusesTheWriteAhead` in `internal/server/httpapi` failed before.
`TestEveryStartOfARequestIsOneAndTheRestOfATextIsNot` in `internal/server/http1` tries every cut of seven requests.
`TestAStreamIsNotCommittedInTheMomentAfterItsLastChunk` shows the wait.
`TestAWriteWhoseRestComesLateIsNotCutShort` in `internal/server/httpapi` sends the rest a millisecond late, in simulated time. It is marked as expected to fail.
