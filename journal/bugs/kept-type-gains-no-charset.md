# kept-type-gains-no-charset

Status: fixed.

**Found by** the independent test of clients and parts, by a model.

**How it showed.** UTF-8 that was PUT with no type over a shard of a type such as `application/x-yaml` left it without a charset, though the manual promised one, and a write in JSON gave one.

**Cause.** `charset.Refit` labelled only `text/` types, so as to leave binary data alone.

**Fix.** Any kept type gains the charset if the content is UTF-8 that is not all ASCII and has no zero byte. JSON's types and `application/octet-stream` stay as they are.

**Cost.** One more pass over such content.

**Test.** `TestRefitChangesACharsetOnlyWhereTheBytesShowAnother` has the case, which failed before.
