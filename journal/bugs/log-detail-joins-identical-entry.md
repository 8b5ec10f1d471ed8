# log-detail-joins-identical-entry

Status: fixed.

**Found by** the independent test of the mended merges, by a model.

**How it showed.** A log had "Build failed" for one job, and Ann added the same line for another. Bob's indented note for the first landed under hers.

**Cause.** The audit knew a parent by its text, and logs repeat their lines. Nor did it know underlined headings.

**Fix.** A PUT is refused if it appends under a line of its base that another has since written again. An underlined line is a heading.

**Tried, or not built.** Numbering identical parents would refuse two whole entries that both begin with "## Update". Taking every `---` for an underline would refuse all appends to a log that separates its entries so.

**Test.** `TestALineOfALogKeepsItsParent` in `internal/gateway/merge`.
