# unread-target-hidden-by-part

Status: fixed.

**Found by** the independent test of the new reads, by a model.

**How it showed.** An agent's take of a line got `nothing_to_take`, and its create of that board `unread_target`. The board was deleted, and a plan that rested on it was accepted.

**Cause.** The refusal was not recorded if any part of the shard had been read, but an absent shard gives `nothing_to_take` too. In the other order, that answer ended the refusal's read.

**Fix.** The read of existence is always recorded, and `nothing_to_take` leaves it.

**Cost.** One more round of Raft for such a refusal.

**Test.** `rule01-refusals-are-reads.txt` in the gateway's scripts.
