# upgrade-large-session

Status: fixed.

**Found by** the independent test of the operator's tools, by a model, before the change that caused it was released.

**How it showed.** After an upgrade from `6f358d0`, a commit of a session with 300 reads made each node that it reached exit with `damaged files`. At the next start each set its data aside, and the cluster never served again.

**Cause.** The record of a session that is stored in parts had gained a field, the floor, inside a group that format 5 writes without it. No test opened a directory of format 5, and the small one that was tried outside the tests had no such session.

**Fix.** The floor is a group of its own. Where it is absent it is the session's last event, which can only make a commit in flight look again. The tests now have the disks of a cluster of `6f358d0`, with such a session.

**Siblings.** Every other change to a `Fields` method between `6f358d0` and this fix was read. The only other stored one, a session's latest keys, is an added group. The flat encoding of reads is not stored,
but it did need a new wire version: see [mixed-builds-drop-reads](mixed-builds-drop-reads.md).

**Cost.** One byte for each large session.

**Test.** `TestDisksInEveryFormatOpenWhole/format5.zip` in `internal/node`.
