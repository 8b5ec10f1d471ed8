# merge-drops-indentation

Status: fixed.

**Found by** the independent test of the documented promises, by a model.

**How it showed.** Bob moved a key of a YAML list under another by indenting it, while Ann added an entry. He got 200, and the key stayed where it was. The manual admitted this, even for "+ 5" turned into "- 5".

**Cause.** An entry's one digest left out its white space and its marker, and equal digests were taken for unchanged entries.

**Fix.** An entry has a second, exact digest, which leaves out only what can have no meaning. All comparisons use that one, for reads as for writes. [The design](../audited-merges.md) has the whole change.

**Tried, or not built.** Changing the old digest would have needed version 10, since sessions store it and the dealer is sent it. It stays, and only finds entries.

**Siblings.** Numbers of items, spaces in a string of JSON Lines, an empty last field, and blank lines in code were dropped alike. A change of blank lines or padding, which has no meaning, is now stored too, unless another has changed that entry.

**Cost.** A PUT that rewrites every bullet, or renumbers the items below a new one, conflicts with any change of those.

**Test.** `TestLayoutThatCanHaveAMeaningIsStoredOrRefused` in `internal/gateway/merge`.
