# revert-erases-labelled-items

Status: fixed.

**Found by** the second independent test of the fixes to S3 tools, access and reverts, by a model.

**How it showed.** A session replaced one `todo:` line with three that it had copied, and those then left their source. `revert --session` erased the only copy. So it did for a copied link.

**Cause.** They passed for [a field that was set anew](shared-status-line-holds-revert.md), since only the old version had to have one line with that label. And `https` passed for a label.

**Fix.** Both versions must have just one, and the scheme of a link is no label.

**Cost.** A revert leaves such lists in place.

**Test.** `TestAListOrALinkIsNoField` in `cmd/readgate`.

**Since then** the command has stopped comparing texts, and those tests have gone with that. What it replaces is in [the trash](../trash.md).
