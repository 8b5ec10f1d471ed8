# sync-drops-pulled-change

Status: fixed.

**Found by** the independent test of the fixes to sync, by a model.

**How it showed.** A colleague's new removal of a line was dropped from the file after a pull, since an agent had once moved that line. [The new design](../sync-origins.md) had brought this.

**Cause.** A pulled change counted as known if any version in the history had made it, and a move counted as a removal.

**Fix.** Only versions after the newest one with the fork's text can be that very change. One that repeats an older change is a conflict. A move counts only at its places.

**Test.** `TestAPulledChangeIsNotTakenForAnOlderOne`, in `internal/cli/mirror`.
