# silent-agent-commits-after-lift

Status: a limit of the idea.

**Found by** its author, a model, which listed it as a known issue.

**How it shows.** An agent reads from a cluster, which is then restored from an earlier backup. The agent sends nothing until the quarantine has been lifted. It then creates a shard on what it read, and gets 200.

**Why no node can refuse it.** Take two histories after the same backup. In one, a session named `ann` begins in the old cluster, reads, and is silent until the lift. In the other, a new agent named `ann` starts after the lift.
The new cluster has the same backup and gets the same bytes at the same times. The second must be accepted, since that is all that a lift does.

**It is refused by default.** No time and no setting ends a quarantine. Only `lift-quarantine` does, and only with `--earlier-agents-stopped`. The first history needs that word to be false, as a stale commit after a reset needs the launcher's to be.

**What was weighed.** Keeping the quarantine for the holders of the backup's tokens refuses the second history too, until every token has been issued anew, and does nothing without tokens.
Putting the names of sessions in backups would catch those that are older than the backup, though not this one. But an agent that was stopped, and starts again under its fixed name, looks the same. It would get 410 for good, and reading again would not help.
Refusing a session whose first request after the lift is a commit refuses every new agent that begins by creating a shard, and lets the silent one through once it has read anything.
An operator whose launchers reset each new session need never lift the quarantine.

**Test.** `TestAnAgentThatWasSilentAllThroughTheQuarantineCommitsOnNoLostRead` in `internal/cli/transfer` is marked for it.
