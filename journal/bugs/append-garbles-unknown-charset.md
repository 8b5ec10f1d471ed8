# append-garbles-unknown-charset

Status: fixed.

**Found by** the independent test of the connectors, by a model.

**How it showed.** An append to a shard in UTF-32, UTF-7 or ISO-2022-KR got 200. The type then said UTF-8, over the old bytes.

**Cause.** When a charset had no decoder, or its decoder failed, the content was taken for UTF-8 if it was valid as that. Text in those charsets is mostly valid as ASCII.

**Fix.** Such content is taken for UTF-8 only if it has a character of several bytes and no zero byte, as UTF-8 that is labelled `us-ascii` does. Otherwise the append gets 422, and MCP shows base64.
Falling back only when a real decoder has failed would not have done: UTF-16 of an odd length fails its decoder, and is valid as ASCII.

**Siblings.** Unregistered names such as `utf16le` had the same fault. So had content whose type names UTF-8 or no charset, but which is neither: see [import-mislabels-charset](import-mislabels-charset.md).

**Cost.** An append to plain ASCII under a charset that the node does not know now gets 422 too.

**Test.** `TestAnAppendGarblesNoText` in `internal/server/httpapi`.
