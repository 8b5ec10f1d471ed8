# lagging-node-purge-erases

Status: open.

**Found by** the second independent test of the fixes to operators' commands, by a model.

**How it shows.** One follower's links lag by 350 ms or more, and `rm --purge` takes 9 s there. The operator leaves it running, and purges at a fast node. An agent writes a clean text, which the first command then erases for good: 9 times of 9, and 3 of 3 on release 9. It does not if the first command is stopped.

**Cause.** A lagging node hears its leader, and each request takes under 4 s, so none counts as held up. The command's next look finds the clean version.

**Tried.** To count any request of over 500 ms as held up stopped it, 6 times of 6. But [that refused most purges on slow disks](slow-disks-refuse-purge.md), so we took it back.

**Left to try.** Date every command by its first request, and refuse it if another operator has purged or deleted the shard since. Plain `rm`, `trash purge` and `revert --session` may share the fault.

**Test.** `TestAPurgeAtALaggingNodeErasesNoLaterText` in `internal/server/httpapi` marks it.
