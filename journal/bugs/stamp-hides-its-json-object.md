# stamp-hides-its-json-object

Status: fixed.

**Found by** the independent test of daily use, by a model.

**How it showed.** The board had `"meta": {"state": "go", "last_updated": ...}`. Ann set the state to STOP. Bob's claim passed, and set it back.

**Cause.** A member at the top was a stamp if the declared text was anywhere in it, and the last writer's whole member won.

**Fix.** A stamp is the scalar value of a member whose name is the label, reached through objects alone, and the only one at its depth. Only those bytes are left out and rewritten. [The design](../audited-merges.md) has the whole change.

**Siblings.** Tasks that each had a `last_updated` were all stamps, an array of payments was overwritten whole, and a counter named `rows_updated` lost additions.

**Test.** `TestAStampIsOneLabelledValue` in `internal/gateway/merge`.
