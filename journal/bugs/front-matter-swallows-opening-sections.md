# front-matter-swallows-opening-sections

Status: fixed.

**Found by** the independent test of the fixes to undo and to writes, by a model.

**How it showed.** A text that opened with a rule and `See https://...` lost its sections up to the next rule.

**Cause.** The fix of [front-matter-hides-sections](front-matter-hides-sections.md) took any text before a colon for a key.

**Fix.** Such a key needs white space after its colon, and the block may then have no line of prose.

**Cost.** None.

**Test.** `TestFrontMatterHasNoHeadingsAndHidesNone` in `internal/gateway/part`.
