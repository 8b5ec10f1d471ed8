# replaced-host-second-leader

Status: fixed.

**Found by** the independent test of hosts and their replacement, by a model.

**How it showed.** Two nodes went on as a pair. One was cut off, and a new host took its number as the docs say. After the third had come back, a cut between a follower and the rest gave two leaders: the old host
voted for the follower. Two conflicting commits got 200, and one was lost.

**Cause.** The new host resumed the old member ID, and the old host still ran it. A pair survives that, since the other node is in every majority. Three voters do not.

**Fix.** [Tenures](../hosts.md#tenures). The node that stayed stores that it refuses the old process before the new one may resume the ID, and the third learns that with its first entries. The old host's key is also barred, so it exits when it meets the cluster.

**Attempts.** The suggested fix, to swap the ID at once, cannot be done in a pair. Carrying the tenures in the map failed in the exploration. Both are in [the design's entry](../hosts.md).

**Siblings.** Every way to resume an ID: by a note, by replies, by a vouch. Also [a copied directory](kb2-two-running-copies.md). We left the rule that a node whose log differs from a serving one's exits. Two sides that both serve now take a wrong vouch.

**What is left.** A vouch for a new host while a second member is also away. That member has not seen the grant. If it comes back without a reboot, on the side of an old host that still runs, the two are a majority, and to them it is just as if the third were down.
The docs say to turn the old host off before such a vouch.

**Cost.** About 11 bytes for each voter in every Raft message, reply and log record. After a reboot each other voter syncs once more before its reply counts.

**Tests.** `TestAReplacedHostOfAPairElectsNoSecondLeader` in `internal/node`, and `TestNoSmallHistoryWithATwinIsUnsafe` in `internal/core/rejoin`.
