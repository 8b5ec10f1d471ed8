# reimport-loses-charset

Status: fixed.

**Found by** the independent test of the fixes to the operator's tools and the proxies, by a model.

**How it showed.** After the fix of [reimport-keeps-wrong-charset](reimport-keeps-wrong-charset.md), a UTF-8 file that was imported once as Latin-1 and then put right was served as bare `text/plain`, which Python's requests reads as Latin-1.

**Cause.** That fix took a missing charset to fit any bytes, so it could remove a label and never put one back.

**Fix.** Text without a charset gets the one that its bytes show.

**Siblings.** ASCII kept `utf-16le`, and a little-endian mark kept `utf-16be`. Both are relabelled now.

**Cost.** None.

**Tests.** `TestRefitChangesACharsetOnlyWhereTheBytesShowAnother` in `internal/base/charset`, which failed before, and the last step of `TestAFileThatIsImportedAgainLosesACharsetThatItNoLongerHas`.
