# full-newcomer-made-member

Status: fixed.

**Found by** an independent test on real processes, by a model.

**How it showed.** One of three nodes was gone, and a node with 34 MB free was joined. It was a member within 0.1 s, in spite of [the rule against that](full-spare-made-member.md).

**Cause.** A node first read its disk's free space after the sweeper's first wait, so its first heartbeats said that it had room.

**Fix.** The store reads it as it opens, before any heartbeat.

**Cost.** One system call at each start.

**Test.** `TestANodeThatJoinsNearlyFullIsMadeNoMember` in `internal/node`, which failed before. The tester's script and its control pass.
