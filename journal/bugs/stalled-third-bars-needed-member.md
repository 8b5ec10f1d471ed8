# stalled-third-bars-needed-member

Status: fixed.

**Found by** a tester's attempt to break the fix of [stall-bars-needed-member](stall-bars-needed-member.md), by a model.

**How it showed.** Follower C's disk had stalled for good. Then B's stalled for 10 s, and a new host was joined with B's number. When B's disk answered, B exited as replaced, and nothing was served, though the leader and B were a sound majority. No commit was lost.

**Cause.** That fix took a leader that stays in office without B for one that has a majority without B. But stalled C keeps it in office too. It proposed the map that bars B, and B's own acknowledgement later committed that.

**Fix.** The leader takes the report of a host with a new key for a voter's node only while the log moves, and the other voters that run on sound disks are a majority of all the voters.
A host that already runs a member ID, after a proof or a vouch, is taken as before. The check for removing a voter would not do, since it counts a majority of those that are left, which in a pair is the leader alone.

**Siblings.** The same rule fixes [name-change-bars-needed-member](name-change-bars-needed-member.md). A third member that fails just before the map is proposed is not yet known to have failed, so the old host can still be barred then. That is a loss of two members of three.

**Cost.** None was seen: the reports that are refused are those whose map could not commit without the old host.

**Test.** `TestAStalledHostIsNotReplacedBesideAStalledThird` in `internal/node`, which failed before.
