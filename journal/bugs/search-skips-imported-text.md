# search-skips-imported-text

Status: fixed.

**Found by** the independent test of everyday use, by a model.

**How it showed.** A search for `Lisbon` found nothing in a Windows-1252 file with one curly apostrophe, or in UTF-16 that had a U+FFFD.

**Cause.** Content that could not be decoded whole never matched. And any U+FFFD from a decoder was taken for an error, though the text may have one.

**Fix.** A search reads what it can, and puts U+FFFD in the place of the rest. Only content in no known charset with a zero byte is binary, as for grep. A decoding with U+FFFD is right if it encodes to the same bytes again. A byte-order mark counts whatever the type says.

**An option that lost.** To take such files for Windows-1252 would find `café` in them too, but is a guess, and would show wrong letters for every other charset.

**A test that was wrong.** `TestLines` asked that `tea` is not found in `tea\n\xff`. That row now has a zero byte, and five rows ask for a match.

**Cost.** During a rolling upgrade the two builds may answer such a search differently.

**Test.** `TestLines` in `internal/base/grep`.
