# sibling-hides-told-version

Status: open.

**Found by** the independent test of the fixes to parallel refusals, by a model.

**How it showed.** In scope `commit`, a session fetched a shard and sent two adds to it. One was accepted. The other named a `version`, and was told the current one. Another session wrote the shard, and the first one's next commit was accepted.

**Cause.** `toldVersions` lets a read that has moved stand for the answer. Here the sibling that moved it has also retired it.

**Attempts.** Dropping `!t.subject.moved()` from `toldVersions` gives the right answer in the test, and the gateway's other tests pass. It was not kept, because it changes what is recorded, and there was no time to run it on real processes under faults. It is the fix to try next.

**Cost.** A commit can pass though a version that its agent was told of is stale. That answer tells only a version and its writer.

**Test.** `TestAToldVersionOutlastsTheParallelAcceptThatMadeIt`, marked.
