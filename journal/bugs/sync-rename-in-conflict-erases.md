# sync-rename-in-conflict-erases

Status: fixed.

**Found by** the independent test of clients, by a model.

**How it showed.** `git restore` took an agent's line out of a file, which was a conflict. The person renamed the file and committed. Sync deleted the shard, and the line was in no other.

**Cause.** Any commit reopened such a conflict, since git may bring back what it took. The committed removal then passed for a removal of the base, which the file had not held.

**Fix.** Only a file that exists is weighed again.

**Cost.** A deletion that was doubted needlessly is no longer sent once it is committed. Delete the conflict's copy.

**What remains.** With no pass between the restore and the rename, git shows only what `git rm -f` and a new file leave, and the shard goes to the trash. That is open, as [sync-takes-git-for-an-edit](sync-takes-git-for-an-edit.md).

**Test.** `TestARenameSettlesNoConflict`, in `internal/cli/mirror`.
