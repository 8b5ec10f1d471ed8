# offer-like-text-blocks-entry

Status: fixed.

**Found by** the independent test of daily use, by a model.

**How it showed.** No agent could claim or add a task with a link named `[offered rates]`. Each try got 422.

**Cause.** Any 32 characters passed for a tag.

**Fix.** A look-alike is its author's text if the base has it, or if it follows the entry's open mark. Otherwise it is a mark if it has a tag's form, and an imitation if it stands where an open mark does.

**Tried, or not built.** Taking only four hexadecimal digits for a mark would store a model's `[offered bob]`. Sparing only what the base has would still refuse the new task.

**Siblings.** `open` was marked inside "Reopen". An entry with a look-alike was never dealt.

**Test.** `TestTextThatOnlyLooksLikeAnOfferIsStored` in `internal/server/httpapi`. `TestPartOfAWordIsNoOpenMark` in `internal/gateway/merge`.
