# new-leader-forgets-silence

Status: open.

**Found by** running [the earlier form of a loosened test](../earlier-forms.md), seed 538, by a model.

**How it shows.** In that seed a holder was gone for good at 5 s, with a spare node up, and was still a holder when a site was lost at 49 s. The cluster then waited for it for ever.
On six nodes a lost holder is replaced after 21 s. With the leader restarted every 11 s, it had not been after 130 s. By the code, a lost node's partitions wait in the same way.

**Cause.** `leaderState.healthOf` counts the silence of a node that has not reported from the start of the leader's own term. No term in that seed lasted 20 s.

**No fix has been tried.** Followers are told which nodes are silent, so each could add up how long it has seen a node listed, and a new leader could start from that.
Two things need care. A node that only the last leader could not reach must have time to report to the new one, or its partitions move for nothing. And a new leader's first lists lack the node, which must not clear the followers' sums.

**Tests.** `TestALostHolderIsReplacedThoughTheLeaderKeepsChanging` in `internal/node` is marked as a known bug. `TestALostHolderIsReplaced` is its control.
