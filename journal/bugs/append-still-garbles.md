# append-still-garbles

Status: fixed.

**Found by** the independent test of the fixes to listings, cancellations and charsets, by a model.

**How it showed.** Three appends still left two charsets under a UTF-8 label: onto unlabelled ISO-2022-JP or Cyrillic UTF-16 when the append named the charset, and onto unlabelled Latin UTF-16 when it did not.

**Cause.** All three are valid as ASCII, and [the earlier fix](append-ignores-given-charset.md) took that for UTF-8.

**Fix.** ASCII that reads differently in the charset which the append names gets 422, since either could be meant. So does text of which over a quarter is zero bytes.

**Sibling.** UTF-8 under `charset=ascii` was read as Windows-1252, as browsers read that name. It is now `us-ascii`.

**What cannot be seen.** ISO-2022 or Cyrillic UTF-16 that no type ever names is ASCII to the node, as to any reader.

**Cost.** An append counts the zero bytes of the old content. Not measured.

**Test.** `TestAnAppendGarblesNoText` in `internal/server/httpapi`.
