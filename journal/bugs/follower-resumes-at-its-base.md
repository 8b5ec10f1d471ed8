# follower-resumes-at-its-base

Status: fixed.

**Found by** `bench/restore`, with the follower of a continuous backup killed 42 times in 70 s.

**How it showed.** Both restores were right. But `restore --verify` found a gap of one position, just before the second base.

**Cause.** A base is stored while the segments go on, so it can be ahead of them. A follower that was killed at that point went on from the newest object of either kind.
The latest moment could still be restored, so the follower reported nothing.

**Fix.** A follower goes on from the last segment. It jumps to a base only if the cluster no longer has the commits between, and then reports a gap.

**Test.** `TestAFollowerResumesMendsGapsAndDropsWhatIsOld` in `internal/cli/transfer` failed before.
