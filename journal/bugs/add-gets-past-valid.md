# add-gets-past-valid

Status: fixed.

**Found by** the independent review of the code, by a model.

**How it showed.** A blind add with `content_type: application/json; charset=utf-16le` relabelled UTF-8 bytes, and left a shard under `--valid` that no patch would fit.

**Cause.** An add was exempt from `--valid`, since it "changes only digits". But every kind of write passed its `content_type` on.

**Fix.** A blind write keeps the type of a shard that exists. An add after a read takes no foreign charset. The exemption is gone.

**Siblings.** A blind append relabelled an unread shard too, and with a foreign charset it converted all of a binary one.

**Cost.** Under `--valid` an add checks the whole document, so on a shard over 1 MiB it joins no convoy.

**Test.** `TestABlindWriteKeepsItsShardsType` and `TestAnAddGivesItsDigitsNoOtherCharset` in `internal/server/httpapi`.
