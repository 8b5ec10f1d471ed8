# markdown-parse-overrun

Status: fixed.

**Found by** the independent test of floods, by a model.

**How it showed.** A section of a 4 MB shard took over 4 s to read, and its edit got 503. The shard's long lines began like an HTML tag.

**Cause.** goldmark tries up to seven regular expressions on each line that begins with `<`, at 250 ns a byte. A stretch whose `#` line is no heading is parsed again at twice its length.

**Fix.** We find the start of a block of HTML, and the end of a script, by one pass over the line. goldmark does the rest. The read now takes 0.2 s.
Giving goldmark only short lines would have changed answers, and 100,000 short lines are as slow as a few long ones.

**Siblings.** 27 other shapes of text were timed at their largest size, on a busy machine: nested lists and quotations, definitions of links, and long runs of each marker. The slowest took 0.6 s, with 99,000 lines of lists eight deep.
Such texts are now [charged by their lines](append-reasks-parts-unbounded.md). One parse still cannot be stopped half way.

**Cost.** 150 lines that must agree with goldmark. They differ on purpose in one case: its expressions take `ſ` for an `s` in `<script`.

**Tests.** `TestALineThatBeginsLikeATagCostsNoMoreThanAnother` in `internal/gateway/part` failed before. `TestBlocksOfHTMLAreGoldmarks` compares the two parsers on 60,000 texts.
