# vouched-copy-outwaits-slow-follower

Status: fixed.

**Found by** the independent test of the fixes to backups, by a model. The test below was written from its description, and the original case was not run again.

**How it showed.** The follower of a copy that had had a vouch took the place of a live original, whose follower had a longer `--interval`.

**Cause.** [The first fix](vouched-copy-takes-over-backup.md) waited 15 of its own intervals for a sign of the original, and judged by clocks.

**Fix.** The wait and the clocks are gone. A follower that starts after a vouch, into a place that ends before it, exits unless it is given `--continue-after`.
One that ran through the vouch goes on by itself, if all that others have stored since its last segment is in its cluster's past.

**Cost.** A follower that was down during a real vouch needs that flag once. The vouch's output says so.

**Test.** `TestAfterAVouchAFollowerStartsOnlyOnTheOperatorsWord` in `internal/cli/transfer` failed before.
