# merged-task-under-two-labels

Status: fixed.

**Found by** the independent test of merges on three nodes, by a model.

**How it showed.** A board had its tasks under lines such as "Ann:" and "Bob:". Two agents each moved one task under their own name, and both were accepted.

**Cause.** An entry's key had only the headings above it. So both PUTs only changed the order, which is merged and never checked.

**Fix.** The key also has all the frame since the nearest heading.

**Siblings.** The same test found two more things that a key leaves out. A new line of a log that differed from the first only in its number was taken for that one, so the old line was repeated in its place: lines are now matched by their bytes first.
A stamp inside an entry was never written: now its last writer wins, or the merge is refused.

**Cost.** A PUT that changes a line of the frame changes the entries beneath it too.

**Test.** `TestMerges` in `internal/gateway/merge`.
