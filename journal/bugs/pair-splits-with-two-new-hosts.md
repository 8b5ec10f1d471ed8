# pair-splits-with-two-new-hosts

Status: fixed.

**Found by** a tester's attempt to break the fixes for hosts, by a model. The releases have it too.

**How it showed.** A cluster of two nodes was cut in two, and on each side a new host was joined with the other's number. Both sides served, and both accepted a write on one version. One of those commits was lost when the cut healed.

**Cause.** An empty disk at a new address may not resume its member ID on its peers' word, since the old host may still run. A cluster of two was an exception, because its every majority has the other node in it.
But the other node can be two hosts as well. The two majorities then share no process, so no tenure fences either.

**Fix.** The exception is gone. The new host waits for a vouch, as in a pair that is left of three, and its status says to make sure first that no other host has its number.

**Why nothing less will do.** To a node and its new peer, a host that has been destroyed looks the same as one that is cut off and has a new peer of its own.

**Siblings.** A vouch on both sides, against that advice, is [vouch-or-founder-beside-another-host](vouch-or-founder-beside-another-host.md). Copies of both directories that are started during a cut are old copies of a majority, which is [KB4](KB4.md).
A new host under its member's own name was left out, which is [pair-splits-under-one-name](pair-splits-under-one-name.md).

**Cost.** Replacing a host of a two-node cluster at another address takes one more command, and so does starting an old copy of its disk there.

**Test.** `TestTwoNodesThatEachReplaceTheOtherDoNotBothServe` in `internal/node`, which failed before. The tester's script expects one side to serve unaided. With a vouch on that side added, it and its control pass.
