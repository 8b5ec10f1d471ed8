# suspended-host-dates-commit-late

Status: fixed.

**Found by** the independent review of the design, by a model, which noted that a monotonic clock stops in a suspended host.

**How it showed.** Only in a test of the translation of times: no host was suspended. A position that was given out during a suspension of 10 s was dated before a request that had arrived ahead of it. So a fetch at another node would have excused that commit.

**Cause.** When the leader's clock had gained on its own, the gateway took the new difference, and translated the past by that too.

**Fix.** Log time never runs fast, also across an election, so such a gain shows that the node's own clock has stood still. The positions in that message keep the old difference, are dated no later than now, and count as inexact.

**What it leaves.** A host that is suspended between a fetch's record and its answer does not see that the answer is late. That is one of the windows of [kb8-first-byte-window](kb8-first-byte-window.md).

**Cost.** A request that arrives just after the host resumes may be rejected once.

**Test.** `TestPositionGivenOutWhileTheHostWasSuspendedIsLaterThanARequestFromBefore` in `internal/consensus/submit`.
