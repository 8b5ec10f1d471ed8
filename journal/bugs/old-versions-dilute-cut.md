# old-versions-dilute-cut

Status: fixed.

**Found by** the independent test of the fix of [revert-takes-kept-history-for-trimmed](revert-takes-kept-history-for-trimmed.md), by a model.

**How it showed.** A session wrote eight notes in turn to its inbox. A teammate put a task there. The session cut it before `--since`, and then pasted it with other line breaks. `revert --session` deleted the only current copy, and exited 0. The old versions stayed in the history. `d6ae0848` does that too.

**Cause.** Without a line in common, a paste must have a third of its source's text. For a source that was written before `--since`, that text is the union of all the versions that the session replaced, so earlier notes make the share smaller.

**Earlier fix, since removed.** That fix had added the versions beyond a history's 10,000 to the union. They no longer count toward the share.

**What that left open.** The listed versions still do. A full fix would judge the share of each version by itself. It has not been tried.

**Its cost.** None.

**Fix.** What a revert replaces goes to [the trash](../trash.md) in the same commit, and stays until an operator purges it. The command no longer compares texts.

**Tests.** `TestWhatARevertReplacesOutlastsTheHistory` and `TestARevertLosesNoText` in `cmd/readgate`.
