# stamp-takes-status-word

Status: fixed.

**Found by** the second independent test of the mended merges, by a model.

**How it showed.** The frame had "Last updated: 9:00 - green". Ann made it red. Bob set only the time, and the board said green again.

**Cause.** [One word after a time](stamp-forms-starve.md) was taken for a name, unless a list of states had it.

**Fix.** A PUT that sets the time and leaves that word is refused if another has changed the word.

**Cost.** A writer whose own name was in its base is rejected once. A commit that does not set the stamp still takes the word for a name, so its change stops no such commit.

**Test.** `TestASignedStampIsMerged` in `internal/gateway/merge`.
