# sync-resends-after-lost-answer

Status: fixed.

**Found by** the independent test of clients, by a model. Release 9 has it too.

**How it showed.** A person added a task. Sync's commit was applied, but a cut connection or Ctrl-C took its answer. An agent moved the task to Done, and the next pass opened it again.

**Cause.** Whether a commit had arrived was judged by the shard's present text alone.

**Siblings.** A deletion on its way was not recorded at all, so a shard that an agent had made anew was deleted twice. A kill just after a file was replaced, and then an edit that moved the new line, left that line twice.

**Fix.** The next pass looks for the change, or the deletion, among the versions that syncs have written since the base. If it is there, it becomes the base. If only a part is, or the history is too short, that is a conflict.
A file has no history. So after a kill, an edit is a conflict if the file may have been replaced, which its birth time tells. A pass that only fails records that it has replaced nothing.

**Cost.** One request for the history, after a commit that got no answer, if the shard has changed since. With a node of release 9 that is a conflict. The record's layout is the same.

**What remains.** A person who exactly reverses what was placed just before a kill gets it again, which is open as [sync-undo-after-kill-dropped](sync-undo-after-kill-dropped.md). Without the kill, the reversal of an edit is a conflict.

**Tests.** Those in `internal/cli/mirror/interrupted_test.go`.
