# braced-glob-with-prefix-finds-nothing

Status: fixed.

**Found by** the independent test of clients and connectors, by a model.

**How it showed.** Under the prefix `claims/`, the glob `{claims/a.md,claims/b.md}` matched nothing, and a commit was accepted on that. `[[:digit:]]` matched no digit, and `[!x]` matched a slash.

**Cause.** A glob was tried on whole names only if its text started with the prefix. A class ended at its first `]`, and went into the regular expression as it was.

**Fix.** It is tried on whole names if any choice among its braces spells the prefix, also with escapes, after `**/`, or in another case under `ignore_case`. That takes one pass, and expands no braces. To try every glob so would let `*/a.md` match `claims/a.md`. Named classes work, and no range or negated class has the slash.

**Cost.** It [waits for `finalize`](braced-glob-passes-at-old-node.md).

**Test.** `TestGlobsWithTheirPrefixOrAClass` in `internal/base/grep`.
