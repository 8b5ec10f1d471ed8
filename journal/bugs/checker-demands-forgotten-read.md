# checker-demands-forgotten-read

Status: fixed.

**Found by** the simulation.

**How it showed.** A commit's upload broke off at a node that was still joining. Its session fetched a stale shard again, and sent the commit to that node again.
It got `unread_target`, and the checker said that the rejection should have named the stale read.

**Cause.** The checker was wrong. The node dated the retry by its first copy, and the read that the fetch had replaced was no longer known. [The manual](../../docs/guarantees.md#needless-rejections) gives `unread_target` for that.
The checker allowed it only for a read that had ended after the retry was sent. It also overlooked a fetch that the history marks as no help to the commit.

**Fix.** A read may have been forgotten if it ended after the first copy was sent, also by such a fetch. No accept is judged differently.

**Test.** `TestAStaleReadThatEndedAfterAFirstCopyMayBeForgotten` in `internal/verify/check`, which failed before.
