# two-followers-one-place

Status: fixed.

**Found by** its author, a model, which listed it as a known issue.

**How it showed.** In a test: the followers of two copies of a cluster started from the same end of a place. Neither was refused, and a restore could take segments of both.

**Cause.** Only the segment that a follower starts from was held against its cluster.

**Fix.** A follower lists the place after it has stored a segment, and asks its cluster whether it would go on from the latest that another has stored. If not, it deletes the one that it has just stored, and exits.
Of two that store at once, at least one sees the other. It lists after each segment until one has a commit made since its start, and then every 15 intervals. It drops nothing before the first look.
A copy that is killed between its upload and its look still leaves a segment. The other follower then exits within 15 intervals.

The list has since [come to follow every segment](refused-copy-leaves-its-base.md).

**What did not work.** At first another node's 404 hid the cluster's 412, and the keeper then dropped the other copy's objects. A 412 now outweighs it, and the keeper waits for a look that has succeeded.

**Cost.** One more list every 15 s.

**Test.** `TestOfTwoCopiesThatStartAtOnceTheSecondToStoreChangesNothing` in `internal/cli/transfer` failed before.
