# new-leader-forgets-silence

Status: fixed.

**Found by** running [the earlier form of a loosened test](../earlier-forms.md), seed 538, by a model.

**How it showed.** In that seed a holder was gone for good at 5 s, with a spare node up, and was still a holder when a site was lost at 49 s. The cluster then waited for it for ever.
On six nodes a lost holder is replaced after 21 s. With the leader restarted every 11 s, it had not been after 130 s. By the code, a lost node's partitions wait in the same way.

**Cause.** `leaderState.healthOf` counted the silence of a node that had not reported from the start of the leader's own term. No term in that seed lasted 20 s.

**Fix.** The leader's replies to the members say how long each absent node has been silent, and the next leader counts on from there. That serves every wait that goes by silence: a node's work, its stop's grace, and a pair.
Time without a leader is not counted. A member takes no silence for longer than it has itself not heard the node, and every node has 2 s to report to a new leader. So one that only the last leader could not reach loses nothing.

**What lost.** Each follower could have added up how long it saw a node listed as silent, with no new field. But the sum would end with its process, and leaders mostly change because processes end.

**Cost.** A new trailing field of a heartbeat's reply, a few bytes for each absent node. It is sent from version 8 on, so until `finalize` a new leader still counts afresh. It does so too if all members have restarted.

**Tests.** `TestALostHolderIsReplacedThoughTheLeaderKeepsChanging` in `internal/node` failed before. `TestAnEarlierAbsenceIsNotHeldAgainstANodeByTheNextLeader` guards the other side.
