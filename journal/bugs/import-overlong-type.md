# import-overlong-type

Status: fixed.

**Found by** the independent test of the fix of [put-drops-type-parameters](put-drops-type-parameters.md), by a model. That fix caused it.

**How it showed.** An `import` over a shard whose type had a long parameter stored a type of over 256 bytes. A PUT that sent it back got 400.

**Cause.** The type now kept its parameters when it gained a charset, and `import` did not measure it again.

**Fix.** Where that would pass the limit, `import` drops the other parameters, as it used to. A refusal, which `put` gives, would stop the whole import for one label.

A later test found that a `text/` media type of over 241 bytes, with no parameter to drop, still grew past the limit. It now goes without a charset.

**Cost.** None.

**Tests.** `TestAnImportMakesNoTypeTooLong` in `internal/cli/transfer` and `TestAnImportMakesNoBareMediaTypeTooLong`, which both failed before.
