# unmoved-put-erases-entries

Status: fixed.

**Found by** the seeded simulation, and listed in the review of known bugs, by a model.

**How it showed.** An agent whose fetch had failed added its line to an empty copy. The log had not moved, so ten bytes replaced it. A model's "rest unchanged" did the same to a list, though a merge would have refused it.

**Cause.** Only a PUT of a moved shard was compared with its base.

**Fix.** From version 10, a PUT of an unmoved declared shard gets `unread_target` if it is empty, or if it loses most entries and at least three. `--merge-drops` raises that. An agent that means it fetches once more, and then gets through.

**Tried, or not built.** Applying `--merge-drops` in full would leave agents that only PUT no way to remove one finished task without a rejection. A list may still be replaced by a text that shares no word with it, since release 9 promises that and outside tests rely on it. So a list's agent that writes from an empty copy is not stopped if all its words are new: its request is the same as that of one which starts the list afresh.
At first the text had only to share no whole line. So one ticked entry and "rest unchanged", with no heading, erased all other entries.

**Cost.** Trimming a log or clearing a board takes one more fetch, or [two if it is busy](trim-of-busy-shard-never-passes.md).

**Test.** `TestAPutThatLeavesOutMostOfAnUnmovedShardNeedsAnotherFetch` in `internal/server/httpapi`.
