# git-clean-deletes-new-shard

Status: open.

**Found by** the independent test of the fixes to sync, by a model. The manual had always named it.

**How it showed.** An agent's new shard is an untracked file in a clone. `git clean -fd` removes it, and sync deletes the shard. The cluster's trash has it for seven days.

**Cause.** `git clean` takes no lock and writes nothing. It leaves the disk as `rm` of the same files does, and a watcher hears the same events. A person's `rm` must be sent.

**Weighed, and not built.** A conflict for every removal of an untracked file that came from the cluster: each deliberate removal of an agent's file would then take two steps. A conflict if all untracked files go at once: that is also `rm` of the only one.

**Siblings.** `git apply`, and `git show REV:FILE > FILE`, take no lock either. They are caught only if they bring back an exact earlier text.

**Test.** `TestGitCleanDeletesNothing` in `internal/cli/mirror`, which is expected to fail.
