# cut-file-stops-with-eof

Status: fixed.

**Found by** truncating files in `partitions/` under a running node.

**How it showed.** The node stopped with `the node cannot go on: EOF`, which names no cause. No answer was wrong, and its next start found the damage by the file's size.

**Cause.** Pebble checks a file's size as it opens it. A later read past the end gives a bare `io.EOF`, which did not count as damage.

**Fix.** It counts as damage, and the message says that a file of the database has been cut short.

**Test.** `TestAFileThatIsCutShortWhileOpenCountsAsDamaged`.
