# original-and-copy-both-leave

Status: fixed.

**Found by** the independent test of the fixes to backups and to undo, by a model.

**How it showed.** The followers of a cluster and of its copy started together into one bucket, and both exited, nine times in nine.

**Cause.** Each stored a segment, saw the other's, and took its own back.

**Fix.** The one whose segment is dated earlier lists again, until the other has gone, has stored more, or has had 4 s. It still goes on only after a list that shows no rival, so no clock decides what is safe. With two unrelated clusters and a bucket 100 ms away, both exited six times in six before, and now one stays each time.

**Cost.** A refused segment may stay 4 s longer. Both still exit if the later takes longer than that to give way, or if a follower that was already running surveys the place just then and finds it ahead.

**Test.** `TestOfTwoCopiesThatSeeEachOtherOneKeepsThePlace` in `internal/cli/transfer` failed before.
