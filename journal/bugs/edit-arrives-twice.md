# edit-arrives-twice

Status: fixed.

**Found by** the independent test of earlier kinds of bug, by a model.

**How it showed.** A person's commit reached the cluster through a colleague's clone, an agent finished the task, and the author's own sync opened it again.

**Cause.** Sync merged from its own base, and did not know that the shard had had the change since.

**Fix.** If an edit has been committed and its shard has moved, sync fetches what other syncs and imports have written since the base. A change that they have made is not made again. Agents' versions need not be fetched, so a busy log costs little.

**Siblings.** The other order, in which the colleague's copy comes second, is [a pull](pull-reopens-a-task.md). A node of release 9 gives no history, so such an edit is a conflict there.

**Test.** `TestAColleaguesCommitIsSentOnce` and `TestAnOldNodeLeavesMoreInDoubt`, in `internal/cli/mirror`.
