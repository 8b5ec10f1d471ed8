# put-keeps-contradicted-charset

Status: fixed.

**Found by** the independent test of everyday use, by a model.

**How it showed.** UTF-8 that was PUT with no type kept `charset=utf-16` or `windows-1252`. Searches missed it, and the next append stored `cafÃ©` for good.

**Cause.** The kept type was fitted to the new bytes only for an operator's write. The rule went by who wrote, and not by what was written.

**Fix.** Every PUT with no type is fitted. So is the default type of a new shard.

**Siblings.** A client that sends back the type that it fetched, with new text in UTF-8, did the same. Its charset is now corrected where the bytes are plainly UTF-8. `curl -d` replaced a shard's type with a form's, and now keeps it.

**Options that lost.** To fit every given type as a kept one is fitted would relabel true UTF-16 that has no mark, and short texts in GBK that pass for UTF-8. To refuse bytes that are not the UTF-8 which their type names would stop rclone, which gives every `.txt` that type. Such a label misleads nothing here: the content counts as no text, and an append that would mix charsets is refused.

**Cost.** A PUT with no type is scanned once for valid UTF-8, with vector instructions.

**Test.** `TestAPutLeavesNoCharsetThatItsBytesContradict` in `internal/server/httpapi`.
