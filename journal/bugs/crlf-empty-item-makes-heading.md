# crlf-empty-item-makes-heading

Status: fixed.

**Found by** the independent test of clients and parts, by a model. It compared 29,000 outlines with those of CommonMark's reference parser.

**How it showed.** With CRLF, two empty items of a list were a heading. The section ended there, so a change to its rest rejected nothing.

**Cause.** goldmark looks for a line feed right after an empty item's marker.

**Fix.** It is given a copy in which each such CR is a space, which keeps the offsets.

**Cost.** A copy of each stretch that is parsed.

**Test.** `TestLineEndingsDoNotChangeAnOutline` tries every three of 14 kinds of line.
