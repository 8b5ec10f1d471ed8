# vote-for-unused-id

Status: fixed.

**Found by** the simulation.

**How it showed.** C restarted, and failed again at once. A and B went on as a pair, and B stopped cleanly. When C returned, its status called its sound disk "empty or an older copy".
Then B came back on an old disk. All three ran, and only one disk was bad, but no node heard a leader. Both B and C asked for a vouch.

**Cause.** At [a clean stop of one of a pair](../clean-stops.md#the-pair), the leader gave a vote to the member ID that the map had for C. That was a new one, of whose grant C had never heard.
A disk that lacks its node's voter is taken to have forgotten that voter's promises. So two disks of three counted as bad, and replies from every voter proved nothing.

**Fix.** The vote goes only to an ID that the node's last report lists as having run on its disk. A leader that has no report asks the log: a new ID becomes a learner, and the ID of a voter that was left out does not.
A leader that is about to leave a voter out first makes a learner of any new ID of that node.

The leader could have remembered which IDs had voted. But either of a pair may reboot, and would then have given no vote back at all.

**Cost.** A member that failed between a restart and its new vote cannot stand in for one of a pair that stops cleanly. The pair stays a pair, as it does at a crash.

**The limit.** Beside a pair, the grant and the learner are two entries. If C and the leader both fail between them, the next leader takes the ID for one that has voted. That may cost a wait as above, and no wrong answer.

**Test.** `TestACleanStopGivesNoVoteToAMemberIDThatNeverRan` in `internal/node`.
