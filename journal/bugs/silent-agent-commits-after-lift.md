# silent-agent-commits-after-lift

Status: a limit of the idea.

**Found by** its author, who listed it as a known issue.

**How it shows.** An agent reads from a cluster, which is then restored from an earlier backup. The agent sends nothing until the quarantine has been lifted. It then creates a shard on what it read, and gets 200.

**Why no node can refuse it.** Take two histories after the same backup. In one, a session named `ann` begins in the old cluster, reads, and is silent until the lift. In the other, a new agent named `ann` starts after the lift.
The new cluster has the same backup and gets the same bytes at the same times. The second must be accepted, since that is all that a lift does.

**What was weighed.** Keeping the quarantine for the holders of the backup's tokens refuses the second history too, until every token has been issued anew, and does nothing without tokens.
Putting the names of sessions in backups would catch those that are older than the backup, though not this one. It needs a new format for bases and segments, and was not built.
An operator whose launchers reset each new session need never lift the quarantine.

**Test.** `TestAnAgentThatWasSilentAllThroughTheQuarantineCommitsOnNoLostRead` in `internal/cli/transfer` is marked for it.
