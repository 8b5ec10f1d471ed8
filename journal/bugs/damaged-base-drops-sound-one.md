# damaged-base-drops-sound-one

Status: fixed.

**Found by** the independent test of the operator's tools, by a model, after the review had named it.

**How it showed.** The second of three bases was damaged. When it became older than `--keep`, the follower deleted the first, and with it moments that were 17 s old under `--keep 30s`.

**Cause.** The follower read the newest base back before a drop. But it is the last base outside `--keep` that takes the place of those that go.

**Fix.** That base is read afresh before its fallback goes. If it is damaged, the one before takes its role, and so on. A base counts as old only if the clocks of both the node and the follower's host say so.

**Cost.** Each base is read once more in its life.

**Test.** `TestTheBaseBeforeADamagedOneIsNotDropped` in `internal/cli/transfer` failed before.
