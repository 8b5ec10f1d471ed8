# trailing-comment-blocks-renewal

Status: fixed.

**Found by** the independent test of the fixes to S3 tools and to hosts, by a model.

**How it showed.** The file of clients' authorities ended in a comment with no line break. The node then refused every renewed certificate.

**Cause.** The pattern for a file that is cut short was not anchored to the start of a line, so it matched within the comment.

**Fix.** It is anchored.

**Cost.** None.

**Test.** `TestDamageThatLeavesWholeBlocksReplacesNothing`.
