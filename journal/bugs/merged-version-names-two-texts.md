# merged-version-names-two-texts

Status: fixed.

**Found by** the independent test of clients, by a model.

**How it showed.** A sub-agent's write was merged at position P, and another fetched P. The first then wrote from its own text and named P. That erased a teammate's claim, 3 times of 3.

**Cause.** P named both the stored text and the one that was sent. The fetch replaced the merged read, so the shard had not moved, and the guard against earlier texts ran only for one that had.

**Fix.** A merged PUT gets no `ETag` by HTTP, and by S3 one that matches nothing. The guard also runs on an unmoved shard, if the session has fetched it since a merge and the write names no later version. It gives `unread_target`, and one more fetch lifts it. That needs version 10. [Three texts](../three-texts.md) has the design.

**Siblings.** Logs, sections and numbers had it too. So did a 304 for P, and [a diff from P](diff-starts-from-a-merged-text.md).

**Cost.** After a merge and a fetch, a PUT that is as near to the sent text as to the fetched one is rejected once. For a single number that is every such PUT, as it already was on a budget that had moved.

**Test.** `TestThePositionOfAMergeNeverLetsItsOwnTextOverwriteTheResult`, `TestAnAgentThatChangesOnlyWhatItsMergeBroughtGetsThroughWithOneMoreFetch` and `TestAMergedUploadGetsATagThatNamesNoVersion` in `internal/server/httpapi`. The simulation's agents now make such PUTs.
