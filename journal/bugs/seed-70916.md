# seed-70916

Status: the checker's fault is fixed. The needless rejection behind it is open.

**Found by** the simulation, on `d6ae0848`: the only failure in seeds 70001 to 71800.

**How it showed.** "A rejection has no grounds": a `stale_read` named a read of a whole shard at version 103, which the session had only read in parts.

**Cause.** The trace has four steps.

1. The session wrote the shard at version 25, which is a read of it (rule 5).
2. All nodes went down. Its reset reached one that had just started on an empty disk, and waited there for 1.2 s, until there was a leader.
3. That node could not show that the read was older than the reset. So the reset spared it, as rule 7 demands in doubt. It went on counting, and permitted nothing: a PUT got `unread_target`.
4. The session took a line and edited it. Rule 5 moved the spared read on to 103. Others then wrote the shard.

The checker allows a rejection for a spared read, and knows that such writes move a read on. But it asked whether there was a read to move as it asks what may permit a write, where doubt must not count. So it knew of no read at 103.

**Fix.** The checker now lets a write move on a read that lies within a reset's span of doubt. The moved read is unsure and permits nothing, so it can justify a rejection and no accept. With only this change the seed gives the same history on `d6ae0848`, and passes.
Not moving the read in the product would be worse: the session would be rejected for its own write.

**What is open.** The read should have ended. But take two histories, each with a reset that reaches an empty node N, which then hears nobody for a second:

1. The read was made earlier. The other nodes are down, and start near the end of that second.
2. The others are up, and N is cut off. The launcher gives up on the reset and starts the agent, whose first read is the same entry of the log. The others lose power, and start at the same moment as in the first.

Disks, messages and every process's own clock are the same. Only wall clocks differ, and no promise rests on those. In the second the read must go on counting, so a reset that gets 204 must spare it in both.

**Tried on paper.** A 503 in place of the 204, with its retry dated afresh. In the second history a retry that a library makes by itself would end the next agent's read, so that trades a needless rejection for a wrong accept.

**What a user can do.** Read again and commit again, or reset once more.

**Tests.** `TestAReadThatAResetMayHaveSparedIsMovedOnButPermitsNothing` in `internal/verify/check` failed before. It also requires that the rejection is still a violation if the read is before the span or the run has no faults, and that the read permits no write.
`TestAResetThatWaitsThroughARestartOfAllEndsEarlierReads` in `internal/node` shows the product's side, and is marked as expected to fail.
