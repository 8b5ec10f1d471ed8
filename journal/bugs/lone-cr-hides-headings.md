# lone-cr-hides-headings

Status: fixed.

**Found by** a check that sends one text with each kind of line ending.

**How it showed.** A text whose lines end in a CR alone had one heading at most, which was the whole text. Its other sections got 404.

**Cause.** CommonMark takes a CR by itself for a line ending, and goldmark does not.

**Fix.** The parser is given a copy with an LF in place of each such CR, which keeps the offsets. Those lines count towards the limit on lines and the budget of work, and an edited section may end in one. `lines`, `line` and searches still end a line only at an LF, as grep does.

**A bug in the first fix.** The independent test of the fixes to streams and tools, by a model, found `cr-section-takes-in-unread-text`. `TookIn` still compared lines that end in LF. So once one of two parallel edits had raised its heading, the other could change the unread section that this took in. It now ends lines as the parser does. `TestASectionTakesInTextWhateverEndsItsLines` shows it.

**Cost.** One more pass over a text whose headings are asked for, and a copy of it if it has a CR.

**Test.** `TestLineEndingsDoNotChangeAnOutline` and `TestASectionWhoseLinesEndInCRCanBeEdited` in `internal/gateway/part`.
