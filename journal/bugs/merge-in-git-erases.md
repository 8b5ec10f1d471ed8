# merge-in-git-erases

Status: fixed.

**Found by** the seeded test with two clones, on the first build of [this design](../sync-origins.md), in 2 of 300 histories.

**How it showed.** `git pull -X theirs` dropped an agent's committed line, and sync sent that. So did a plain pull of a lagging colleague's merge.

**Cause.** A merge descends from the commit that had the line, so the removal seemed to be made on the base.

**Fix.** The fork is now taken over both parents of a merge. A removal that git brings is a conflict if the line was written in the cluster, by anybody, after the shard's first upload.

**Siblings.** A rebase loses lines in the same way, and its commits look like any other. So a colleague's deliberate change of such a line is a conflict too.

**Test.** `TestALineThatAMergeInGitHasLostStays` and `TestOnlyAPersonsOwnEditChangesAShard`, in `internal/cli/mirror`.
