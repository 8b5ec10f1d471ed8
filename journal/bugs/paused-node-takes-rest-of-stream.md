# paused-node-takes-rest-of-stream

Status: open. d6ae0848 has it too.

**Found by** the independent test of the fixes to parts and streams, by a model.

**How it showed.** A node was paused for 1.6 s. Python's `requests` streamed 908,890 bytes to it, timed out while sending, and retried there with the rest.
That got 200, and the shard had 687,706 bytes, in 8 of 8 tries. With raw sockets and a pause of 0.12 s it was 27 of 30.

**Cause.** Both connections wait in the listener's queue, and are then served side by side. The [check for the rest of a stream](rest-of-stream-passes.md) looks for an earlier copy once, before the body is read.
By then the first copy may not have been noted. Any other wait before its body is read has the same effect.

**What was considered.** No fix has been built. These were weighed against the code.

| idea | why it is not enough |
|---|---|
| Look again once the body has come. | A session and shard have one entry, which the two copies overwrite in turn. The first may also still be unread. |
| Wait for earlier arrivals, as a keyed commit does with `awaitUnread`. | A request counts as read as soon as it first waits, which can be before its session is known and its stream noted. |

**What is left to try.** Keep one entry for each connection, made as the head is parsed. Have a chunked write wait for earlier arrivals, and then compare it with each earlier entry.
That adds a wait to streamed writes, and must not refuse a session's parallel uploads of one shard.

**Test.** `TestTheRestOfAStreamIsRefusedIfItOvertakesItsStart` in `internal/server/httpapi` is marked as expected to fail. It holds the first copy before its body is read.
