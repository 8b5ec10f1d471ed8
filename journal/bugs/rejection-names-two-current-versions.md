# A rejection gives one shard two current versions

Status: fixed.

**Found by** seed 286 of `0b9d543c`. The checker reported a missing commit, since a version was shown after a later one had been. No commit was lost, and the rejection was due.

**How it showed.** A session had read a section at version 4563, and then the whole shard at 4659. Its rejection named the whole as moved on to 4673, and the section as moved on to 4659.

**Cause.** The gateway knew only of 4659, so it judged the section stale and the whole current. The leader knew of 4673, and added the whole to that rejection by itself. It cannot change a part's entry.
It was already kept from ruling on a shard that had been read only in parts, but not on one that had been read in both ways.

**Fix.** The leader sends the commit back if any part of the moved shard has been read.

**Test.** `TestARejectionGivesAShardOneCurrentVersion` in `internal/node`.
