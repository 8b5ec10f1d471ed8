# slow-heir-blocks-handover

Status: fixed.

**Found by** the independent test of the fixes to elections, by a model.

**How it showed.** A leader lost its links to the nodes that are no members, while one follower had syncs of 150 or 400 ms. It kept the lead for the 45 s that were watched, though the other follower was sound.

**Cause.** A gap in the fix of [leader-cut-from-non-members](leader-cut-from-non-members.md). The leader chose the first member that heard most, and only then asked whether that one kept up.

**Fix.** Of the members that hear more nodes than it does, it chooses the one that is furthest along the log. The script then showed a handover after 3.9 s.

**Cost.** If the other member hears more still, the lead moves a second time.

**Test.** `TestALeaderHandsOverToTheMemberThatKeepsUp` in `internal/node`, which failed before.
