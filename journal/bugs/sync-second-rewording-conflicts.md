# sync-second-rewording-conflicts

Status: fixed.

**Found by** the second independent test of the fixes to sync, by a model.

**How it showed.** With `--once`, to reword the line that the last commit had changed was a conflict.

**Cause.** The edit removed the only line that an older commit lacks.

**Fix.** Against an older commit, a line that keeps over half of the words, and is no nearer to git's, is a rewording. If `HEAD` lacks the line altogether, it must keep all. So a restore and an edit of just that line [can replace an agent's wording](sync-restore-source-deletes.md).

**Test.** `TestASecondRewordingIsSent`, in `internal/cli/mirror`.
