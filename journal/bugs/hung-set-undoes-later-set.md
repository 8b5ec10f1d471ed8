# hung-set-undoes-later-set

Status: fixed.

**Found** as a lead, in a test of the fixes to operators' commands, by a model. Real processes then showed it.

**How it showed.** `cluster set --observe` hung at a paused or lagging node. The operator ran `cluster set --observe=false` at another, and was told that it was false, as it had been. The first command then turned observe mode on, so that stale commits were applied.

**Cause.** A command that changed nothing left no trace. Also, a change of the cluster was dated by its own request, whatever `Held-Since` said of its command.

**Fix.** Such a command raises `Affirmed`, a log time in the map. A proposal of rules names the value that it has seen, and the leader drops it if that has changed. Changes of the cluster are dated by their command's first request.

**Cost.** The map has one more field, in version 10. Until `finalize`, a command that changes nothing still leaves no trace. See [the design](../overtaken-commands.md).

**Tests.** `TestSettingsThatChangeNothingOverruleAChangeThatHangs`, `TestAChangeOfTheClusterIsAsOldAsItsCommand` and `TestASlowCommandUndoesNoLaterOneAtAnyMoment` in `internal/server/httpapi`.
