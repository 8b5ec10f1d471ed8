# append-garbles-utf16-le

Status: fixed.

**Found by** the independent test of the tools, by a model.

**How it showed.** Little-endian text under `charset=utf-16`, with no byte-order mark, was shown by MCP as CJK characters, and an append stored those.

**Cause.** RFC 2781 makes unmarked UTF-16 big-endian, and the WHATWG Encoding Standard little-endian. The node followed the first.

**Fix.** UTF-16 is read only if a mark or the charset's name gives its byte order. Otherwise an append gets 422, and MCP shows base64. Telling the order from the zero bytes would be a guess, and fails for CJK text.

**Siblings.** The aliases `unicode` and `ucs-2` are treated alike. A mark now outranks the name, as in browsers, and a UTF-32 mark is not taken for that of UTF-16.

**Cost.** Big-endian text with neither is refused too.

**Tests.** `TestAnAppendGarblesNoText` and `TestTextSentAsJSONIsServedWithItsCharset` in `internal/server/httpapi`.
