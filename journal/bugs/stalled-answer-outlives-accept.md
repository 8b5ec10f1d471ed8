# stalled-answer-outlives-accept

Status: fixed.

**Found by** the independent test of the fixes about resets, by a model.

**How it showed.** In scope `commit`, a node was paused for 110 ms as it answered a GET. The agent had a commit accepted at another node, and then overwrote the shard without fetching it again: 5 to 16 times in 800 pauses.
The shard had not changed, and the read went on counting.

**Cause.** An answer whose last write was held up is recorded again afterwards. The agent has it by then, so its next commit can come before that record, and not retire the read.

**Fix.** A read whose last write was held up now counts, and permits nothing.

The first form of that fix spared a write that had waited for a slow client, who would otherwise have been shut out for good. So the bug remained for such clients.
Now a download waits until its socket has room *before* its second record. Its last write then never waits for the client, and the exception has gone.

**What was considered.** The log could mark a record that followed its answer, and let an accept take the right to write from it, in either order.
That changes the format of events and of sessions, and was not built.

**Cost.** After such a stall the agent gets one `unread_target`, as in [KB16](KB16.md).

**Tests.** `TestAnAnswerWhoseNodeStalledAtItsLastWritePermitsNothing` in `internal/server/httpapi`, which failed before. `TestAnAnswerWhoseLastWriteWaitedForItsClientIsRetiredByTheNextAccept` failed until the exception went. `TestSmallWriteDoesNotWaitOnceThereIsRoom` is in `internal/net/socket`.
