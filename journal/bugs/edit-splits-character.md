# edit-splits-character

Status: fixed.

**Found by** the independent test of parallel calls and connectors, by a model, as a lead.

**How it showed.** In Shift_JIS whose type named no charset, an edit of `A` to `C` matched the second byte of `ア`, and made it `イ`.

**Cause.** ASCII may be added to content in an unknown charset, and its passages are found as bytes. In Shift_JIS, Big5 and GB18030 a later byte of a character can look like ASCII.

**Fix.** If the content is not UTF-8, an edit gets `edit_mismatch` when its passage follows a byte beyond ASCII, and begins with one that could continue it. No charset is guessed.

**Cost.** In unlabelled Latin-1, a passage that begins with a letter just after `é` is refused too. The error says to begin it at a space or at the start of a line.

**Test.** `TestAnEditNeverBeginsInsideACharacter`.
