# lagging-node-purge-erases

Status: fixed.

**Found by** the second independent test of the fixes to operators' commands, by a model.

**How it showed.** One follower's links lagged by 350 ms or more, and `rm --purge` took 9 s there. The operator left it running, and purged at a fast node. An agent wrote a clean text, which the first command then erased for good: 9 times of 9, and 3 of 3 on release 9.

**Cause.** A lagging node hears its leader, and each request takes under 4 s, so none counted as held up. The command's next look found the clean version.

**Tried.** To count any request of over 500 ms as held up stopped it, 6 times of 6. But [that refused most purges on slow disks](slow-disks-refuse-purge.md), so we took it back.

**Fix.** Every request says how old its command is. One of over 500 ms is refused if another operator has written the shard since it began. Agents' writes do not count, so a busy shard can still be purged. See [the design, its costs and its limits](../overtaken-commands.md).

**Siblings.** `rm`, `revert`, `put --force`, `import --force`, `cluster set`, `cluster drain`, `trash purge` and `revert --session` had the fault too.

**Tests.** `TestAPurgeAtALaggingNodeErasesNoLaterText` in `internal/server/httpapi`, and `TestASlowCommandUndoesNoLaterOne` in `cmd/readgate`.
