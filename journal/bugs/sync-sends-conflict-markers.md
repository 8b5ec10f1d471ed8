# sync-sends-conflict-markers

Status: fixed.

**Found by** the independent test of what the product assumes of other programs, by a model.

**How it showed.** After a squash, an autostash or a popped stash that conflicted, agents were sent git's markers.

**Cause.** Sync knew a conflict in git only by `MERGE_HEAD` and its like.

**Fix.** A file that the index has as unmerged is held back and named. One that git may have written, and that has gained markers, is a conflict even after `git add`.

**Siblings.** `git checkout -m`, `git apply --3way` and `git cherry-pick -n`.

**Test.** `TestGitsMarkersAreNotSent`, in `internal/cli/mirror`.
