# first-disk-blocks-reboot

Status: fixed.

**Found by** an independent test on real processes, by a model.

**How it showed.** All hosts rebooted. Node 0 came back first, on a copy from before the others had joined, together with one new node. With every member up there were only 503s, and the two sound members asked for a vouch. Nothing was lost, and no answer was wrong.

**Cause.** After a power cut a member waits for the word of all the others. Node 0 and the new node have elected a leader and committed entries, so their log differs from the real one, and nothing is taken from their messages. Node 0 would stop if the other side served, which it cannot.

**Fix.** A first disk counts as an empty one, and runs Raft only on an operator's command; see [founding](../founding.md). So it elects no leader and has no log of its own.

**An option that lost.** A member whose own log has not formed, and who hears that the cluster has, could give up its seat and its log. That drops committed entries on a peer's word, and must never hit a sound member that is only behind.

**Test.** `TestAllMembersServeAfterAPowerCutThoughAFirstDiskCameBackFirst` in `internal/node`, which failed before.
