# mention-excuses-a-drop

Status: fixed.

**Found by** the independent test of daily use, by a model.

**How it showed.** Bob claimed "T4 (after T3)" and left out T3, or wrote "(T3 and T4 unchanged)". The tasks were gone, with 200.

**Cause.** Every id in every added line, also in the frame, excused the removal of an entry with that id.

**Fix.** An entry that goes has one heir at most: the new entry with its own id. That is the id labelled `id`, or else the first, since sorted JSON puts `depends_on` before it. [The design](../audited-merges.md) has the whole change.

**Tried, or not built.** A session may still remove an entry that it has reworded. A model's slip from "job 5" to "job 50" and a claim from "open" to "ann" are the same requests, and the claimant must be able to finish its task.

**Siblings.** Without ids, any new entry excused any removal; now it must have the old one's words or its place. A session that added a note above a list came to own all its entries, and could drop them.

**Test.** `TestANewEntryReplacesOneEntryAtMost` and `TestAnEntryThatIsOnlyRewrittenAlongIsNotTheSessionsToRemove` in `internal/gateway/merge`.
