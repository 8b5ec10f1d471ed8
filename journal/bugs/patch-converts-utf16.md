# patch-converts-utf16

Status: fixed.

**Found by** the independent test of everyday use, by a model.

**How it showed.** A PATCH of one number turned a UTF-16 shard into UTF-8, though its page says that all other bytes stay.

**Cause.** A patch began from the text that an edit gets, and stored the result as an edit does.

**Fix.** The result is encoded in the shard's charset again, with its byte order and mark. A character that the charset lacks gets 422.

**Cost.** One more pass over a shard in another charset.

**Test.** `TestAPatchKeepsItsShardsCharset` in `internal/server/httpapi`.
