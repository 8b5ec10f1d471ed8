# sync-tick-and-commit-conflicts

Status: fixed.

**Found by** the independent test of the fixes to sync, by a model.

**How it showed.** With `--once`, ticking an agent's new task by `sed -i` and committing was a conflict. [The new design](../sync-origins.md) had brought this.

**Cause.** Only an unchanged line of the agent's showed that the file was made from the base.

**Fix.** A line in the same place that has all of its words shows that too. A rewording by an editor that renames is still a conflict there, since it leaves the same bytes as `git restore` and an edit. Looser likeness was not taken: `bob edit 3` is like `agent edit 3`.

**Test.** `TestATickAndACommitAreSent`, in `internal/cli/mirror`.
