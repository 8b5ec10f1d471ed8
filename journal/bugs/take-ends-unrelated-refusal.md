# take-ends-unrelated-refusal

Status: fixed.

**Found by** the independent test of the new reads, by a model.

**How it showed.** An agent was refused `doing/review.lock`, and took an unrelated task to `doing/`. The lock was deleted, and a plan that rested on it was accepted.

**Cause.** A take set aside and ended the refusals of every shard beneath both its folders, though it is tested against two.

**Fix.** It ends only the read of the shard that a refusal of such a take has named. That read has the same position as the refusal's read of the folder.

**Cost.** A take is rejected once if it chooses a name whose own refusal has gone stale, since the view is sifted before the choice.

**Test.** `rule01-refusals-are-reads.txt` in the gateway's scripts.
