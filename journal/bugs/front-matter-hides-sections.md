# front-matter-hides-sections

Status: fixed.

**Found by** the independent test of everyday use, by a model.

**How it showed.** Front matter that ended in `...` hid all sections up to the next rule. One that began with a comment or an unusual key showed as headings.

**Cause.** The pattern knew one form: a key of ASCII letters on the second line, and `---` at the end.

**Fix.** It takes any key, after any comments, and either ending. A blank line between the comments and the key ends the match, so that a text which opens with a rule and a heading keeps that heading.

**An option that lost.** To ask the YAML parser would be exact, but takes up to 2 µs a byte, where a question about a part is charged for 32 ns.

**Cost.** None.

**Test.** `TestFrontMatterHasNoHeadingsAndHidesNone` in `internal/gateway/part`.
