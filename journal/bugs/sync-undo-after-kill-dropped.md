# sync-undo-after-kill-dropped

Status: open.

**Found by** the fix of [sync-resends-after-lost-answer](sync-resends-after-lost-answer.md), and confirmed by the independent test of the fixes to sync, by a model.

**How it showed.** Sync was killed just after it had put an agent's change into a file. The person exactly reversed that change. The next pass made it again, and reported nothing.

**Cause.** The file equals its recorded base, so it passes for one that was never replaced. The shard loses nothing.

**Tried.** Nothing, for lack of time. The file's birth time shows that it may have been replaced, but a file that equals its base is not weighed.

**Test.** `TestAnUndoAfterAKillIsNotDropped` in `internal/cli/mirror`, which is expected to fail.
