# entry-lands-after-changed-one

Status: fixed.

**Found by** the independent random check of merges, by a model.

**How it showed.** Ann claimed "Drop the table", and Bob put "Back up the table" before it. The backup landed after the drop.

**Cause.** A new entry went before the next entry that was unchanged, and so passed over a changed one.

**Fix.** A changed neighbour is followed by its id. Without one, the entry stays right beside its other neighbour. If both are lost, or one has gone to the wrong side, the PUT is refused. [The design](../audited-merges.md) has the whole change.

**Tried, or not built.** The first version also followed a neighbour by its first line. The property test showed that to be a guess: in sorted YAML every open task begins with `- assignee: free`. Only a section is known by its heading.

**Test.** `TestANewEntryStaysOnItsSideOfAChangedOne` and `TestEachAcceptedPutIsRightByTheModel` in `internal/gateway/merge`.
