# stalled-member-blocks-restart

Status: fixed.

**Found by** a tester's attempt to break the fix of [stalled-member-stays-ready](stalled-member-stays-ready.md), by a model.

**How it showed.** One follower's disk had stalled, and the other follower was restarted. The two sound members of three gave 503 for as long as the stall lasted. The status named nothing to wait for, and a vouch was refused.

**Cause.** A restarted member resumes its old ID only if there is no leader. Otherwise it waits for a new one, which takes a commit. The stalled member still answered heartbeats, so the leader stayed in office though it could commit nothing.

**Fix.** For a restarted node a leader counts only while the log moves, as it does every 200 ms even when idle. After a second without a commit the node goes on as if there were none:
it resumes its ID if it has a bound, and otherwise says what it waits for and takes an operator's word. This changes only when a node resumes, and not the proof that it needs.

**An option that lost.** A stalled member could stop answering Raft. But then equally slow disks would depose every leader, and it would not help where the leader itself has stalled.

**Siblings.** The same outage followed if the stalled node was the leader, and after a reboot of the third. A node that had taken its new ID when the stall began was held by the same test, and is freed by the same change; no test sets that scene.

**Cost.** Such a restart stops the cluster for about 4 s. After a reboot it takes a vouch, since the stalled disk cannot store its part of a proof.

**Test.** `TestAMemberRestartsBesideOneWhoseDiskHasStalled` in `internal/node`. All four of its cases failed before. The tester's script passes.
