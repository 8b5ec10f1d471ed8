# log-joins-two-records

Status: fixed.

**Found by** the independent test of the mended merges, by a model.

**How it showed.** Ann and Bob each put a record and a blank line at the top of a log. The blank line between theirs was gone. No release had this, but release 9 joined two first appends to an empty log.

**Cause.** A blank line belongs to the line after it. The new code for [layout](merge-drops-indentation.md) gave Bob's to the old first line, which Ann's record now preceded. At the end, a run went in before the text's last blank lines. The audit skipped blank lines.

**Fix.** A run keeps the blank lines that follow it, and an append stays behind those that end the current text. The audit counts a log's breaks, and none may go missing.

**Test.** `TestRecordsOfALogStayApart` in `internal/gateway/merge`.
