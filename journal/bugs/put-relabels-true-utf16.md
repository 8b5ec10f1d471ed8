# put-relabels-true-utf16

Status: fixed.

**Found by** the independent test of the fixes to undo and to writes, by a model.

**How it showed.** `Москва` in UTF-16LE, rightly labelled, was stored as UTF-8. And Windows-1252 with no type kept a label of UTF-16.

**Cause.** The fix of [put-keeps-contradicted-charset](put-keeps-contradicted-charset.md) took content with no zero byte for narrow. But the high bytes of Cyrillic are controls. A kept label was never dropped from bytes that are not UTF-8.

**Fix.** Content is wide if it has a zero byte or another control. A kept wide label goes if it has none.

**Cost.** A short text of only ideographs in UTF-16 with no mark needs its type given.

**Test.** `TestAPutLeavesNoCharsetThatItsBytesContradict` in `internal/server/httpapi`.
