# second-follower-makes-a-gap

Status: fixed.

**Found by** the independent test of the operator's tools, by a model.

**How it showed.** Two followers began on an empty place, and the earlier base was the slower to upload. The segments after it were deleted, and `restore --verify` reported a gap, 4 times of 4.

**Cause.** A follower dropped every segment from before the oldest base that it could list.

**Fix.** It drops none that is younger than `--keep`.

**Cost.** A few segments that no base needs stay for that long.

**Test.** `TestNoYoungSegmentIsDroppedBeforeAnotherFollowersBaseIsThere` in `internal/cli/continuous`.
