# earlier-memory-excuses-a-listing

Status: fixed.

**Found by** reading the rules for forks, and confirmed on three nodes. The simulation never used a child's name twice, and its checker excused every change by the session's own name.

**How it showed.** A stale commit was accepted.

    lead lists open/, fork to kid
    kid PUT open/x                    200
    reset kid, fork to kid again
    kid PUT plan                      200, though the new child was told that open/ is empty

The same followed a take: `nothing_to_take`, a create in that folder, a reset, and a replay of the take's key.

**Cause.** A folder remembers the name that last changed it, and rule 10 excuses that name. That was safe while every listing was newer than its session's last reset. A copy or a replay can be older, and the name may then have been an earlier agent.

**Fix.** A late commit of an earlier agent already raises a position, `inherited`, before which no listing is excused. A fork or a join now raises it too, if the folder was last changed by the session's name, and
either the listing is older than the last reset or the session knows of no such commit, having been forgotten. That costs one look-up for each copied listing that the session does not hold. A view raises it for a replay's read from before the reset.

Raising it at every such fork would need no look-up. But each child with a reused name would then be rejected for its own creates beneath an inherited listing.

A reset that has been forgotten with its session is [a bug of its own](forgotten-reset-excuses-a-listing.md).

**Test.** The last three cases of `internal/gateway/testdata/handoffs.txt`, and `TestReceiptsAndHandoffs` for the checker. The simulation now reuses children's names.
