# moved-on-take-permits-unseen-edit

Status: fixed.

**Found by** the independent test of the new reads, by a model.

**How it showed.** An agent began to upload an edit of `done/task`. Meanwhile it took a task, and moved it there in a commit that also appended to a log. The edit was accepted on text that it cannot have seen. A plain copy did the same.

**Cause.** [The first fix](take-permits-unseen-edit.md) knew a take by its shape, one create and one delete. Any other parallel commit passed for text that the session had composed.

**Fix.** The record of commits names the source of each copy. The gateway follows a text back through the parallel commits, until it comes to a version that the session had fetched in time or has composed.

**Cost.** Each commit that builds on a parallel write searches its session's partition of the record, even after only one. If the record has lost that write, or after 16 steps, the text counts as unread.
The source needs version 8. Until then only the shape of a take is known.

**Tests.** `rule12-parallel-takes.txt` in the gateway's scripts, and the checker's `TestOnlyAParallelCopyOfUnseenTextMakesItsTargetUnread`.
