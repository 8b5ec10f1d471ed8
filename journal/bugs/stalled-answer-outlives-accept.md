# stalled-answer-outlives-accept

Status: narrowed, still open.

**Found by** the independent test of the fixes about resets, by a model.

**How it showed.** In scope `commit`, a node was paused for 110 ms as it answered a GET. The agent had a commit accepted at another node, and then overwrote the shard without fetching it again: 5 to 16 times in 800 pauses.
The shard had not changed, and the read went on counting.

**Cause.** An answer whose last write was held up is recorded again afterwards. The agent has it by then, so its next commit can come before that record, and not retire the read.

**Fix.** If the socket had room, it was the node that stalled. Such a read now counts, and permits nothing.

**What is left.** The same, if the last write waited over 100 ms for a slow client, and that client's commit reaches the log before the node's record. Off Linux a node cannot tell why it waited, so there it is every such write.
It was shown only in a test that holds the record back.

**What was considered.** Treating every such write alike would shut out for good a distant client whose write waits each time. The log could instead mark a record that followed its answer, and let an accept take the right to write from it, in either order.
That changes the format of events and of sessions, and was not built.

**Cost.** After such a stall the agent gets one `unread_target`, as in [KB16](KB16.md).

**Tests.** `TestAnAnswerWhoseNodeStalledAtItsLastWritePermitsNothing` in `internal/server/httpapi`, which failed before. `TestAnAnswerWhoseLastWriteWaitedForItsClientIsRetiredByTheNextAccept` is expected to fail.
