# rest-of-stream-passes

Status: fixed at a node that has read the start of the first copy before the retry comes. The rest is open.

**Found by** a model that read the manual's caveats against the promises.

**How it showed.** A chunked PUT broke off, or got 429 or 503 before its end. Its retry had only what was left of the stream, and cut the shard short with 200.

**Cause.** A node [remembered such a write](spent-stream-empties-shard.md), but doubted only an empty body after it.

**Fix.** It also remembers a hash of the first 1 KiB that came. For two minutes, the next chunked body of that session and shard gets 400 unless it starts alike, and does not repeat that start.
A body with a digest, with S3's decoded length, or in a compression shows by itself that it is whole. The refusal ends the doubt, so a program that sends its content again gets through.
Before a 429 or 503, a node reads and drops the rest of such a body. A retry that is not rewound is then empty, which other nodes refuse too.

**What lost.** Refusing every body without a digest after an unanswered stream would turn away each client that rewinds, and each that sends a buffer.

**What is open.** The rest is still accepted in these cases.

| case | what is left to try |
|---|---|
| It goes to another node, or the node has restarted. | Send the hash to the other nodes, and have a chunked write ask them. That was not built. |
| The node stalled, and reads the retry before the first copy. | See [paused-node-takes-rest-of-stream](paused-node-takes-rest-of-stream.md). |
| The first copy was refused before its session was known, and then stalled. | Doubt one body of each session for that shard. |
| The client has measured the rest, and sends a `Content-Length`. | Doubt it if it has the first copy's key. Without one it is byte for byte a new, shorter text. |
| The first copy reached no node. Or the rest begins as the first copy did, and has those bytes only once. | Nothing: a whole text gives the nodes the same bytes, and must be stored. |

**Cost.** After a broken upload, a new or a repetitive text that is streamed gets one 400. So does a whole retry, if no byte of the first body had come.
A 429 or 503 waits for a slow stream for a second, and then for its next bytes.

**Tests.** `TestTheRestOfAStreamCutsNoShardShort` and `TestAStreamThatGets429IsUsedUpOrItsRestIsRefused` in `internal/server/httpapi` failed before. `TestTheRestOfAStreamIsRefusedWhereverItGoes` is marked as expected to fail.
Three of 100 seeds of the simulation met that 400, which it allowed for no well-formed request. It now allows it only for a chunked PUT beside an unanswered one of the same session and shard.
