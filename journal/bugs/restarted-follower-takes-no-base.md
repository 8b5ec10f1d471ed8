# restarted-follower-takes-no-base

Status: fixed.

**Found by** its author, a model, which listed it as a known issue.

**How it showed.** A follower that was always restarted before it had read its newest base back took no base and dropped none, so its place kept growing.

**Cause.** The keeper read back, dropped and stored in that order, and began again at each start.

**Fix.** The three run side by side. A follower needs to live only as long as one base takes. A base that is cut short still starts again.

**What lost.** Recording what has been read back would put state into the place, and would let a follower report health that it has not checked.

**Cost.** Up to three bases are in transit at once. In a full place the first try at a base may fail before the drop has made room.

**Test.** `TestAFollowerThatNeverLivesToReadABaseBackStillTakesOne` in `internal/cli/transfer` failed before.
