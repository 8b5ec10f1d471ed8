# sync-takes-git-for-an-edit

Status: open.

**Found by** the independent test of the fixes to sync, by a model.

**How it showed.** A file had an agent's uncommitted line. Each of these, with no pass between its steps, took that line out of the shard, and sync reported no conflict:

1. `git restore`, and a committed rename. The shard is deleted.
2. `git add -p` of the person's own hunks, `git restore`, an edit, and `git add`.
3. `git add -p`, `git restore`, and `git restore --staged`.
4. `git checkout-index -af` and any edit, also just after a conflict's copy was moved over the file.

In a fifth, an agent had deleted the shard, and the person moved the empty copy over the file. `git checkout-index -af` then made the shard again.

Two more begin with `git add -N` of an agent's new shard. In the sixth, `git restore --staged --worktree` deleted the shard.
In the seventh, `git add -p` with a line edited out, and `git restore`, erased that line, with or without a commit between them. A pass before the restore makes each a conflict.

**Cause.** Sync judges by what git has left when the next pass comes. The first history leaves what `git rm -f` and a new file do. In the next two, the index no longer names the staged text.
`checkout-index` takes no lock, so it is known only by the index's very text. `Origin` does not look for that text if the file has no base, as in the fifth.
In the sixth, `wasStaged` looks for a loose blob with the file's text, but `-N` stores only the empty one. In the seventh, `fromStaged` asks whether the change goes back toward an earlier text, and HEAD lacked the file.

**Tried.** Nothing for these forms, which were found just before the release. The first four leave the same file, index and commits as a person can on purpose.
Doubting all such changes would make conflicts of ordinary editing, as the attempt in [sync-restore-source-deletes](sync-restore-source-deletes.md) did. The fifth can be told apart, and has a fix left to try. Whether the last two can has not been studied.

**What you can do.** Commit agents' changes before you restore files. The replaced version is in the cluster's trash, for `readgate revert`.

**Test.** `TestGitsCommandsBetweenTwoPassesEraseNothing` in `internal/cli/mirror`, whose cases are expected to fail.
