# polling-taker-rejected-for-ever

Status: fixed.

**Found by** the independent test of the fixes to refusals and names, by a model.

**How it showed.** A worker repeated one take. It got a 422 that named a shard, and then `nothing_to_take`. Once that shard was deleted, every take got `stale_read` for it. No release had it.

**Cause.** A take knew its refusal's read only by the read of the folder at the same position. The next answer, or a listing, replaced that one and left the other.

**Fix.** The read itself says which folder's take made it. A read of a whole shard cannot, so it is recorded beside one of the shard's existence. A refusal or a `nothing_to_take` now ends the reads that its take had set aside, as an accept does.
Ending them together with the folder's read would let a listing end a read that it has not repeated.

**Cost.** One more operation in the log for the first `nothing_to_take` after such a refusal, and an optional field of version 8. The session's reads show a task that cannot be moved twice.

**Test.** The script `rule01-refused-takes.txt`, and `TestATakeGoesOnOnceATaskThatItCouldNotMoveIsDeleted`.
