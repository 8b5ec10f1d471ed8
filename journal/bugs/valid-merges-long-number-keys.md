# valid-merges-long-number-keys

Status: fixed.

**Found by** the independent test of the fixes to undo and to writes, by a model.

**How it showed.** Two keys of 22 digits were refused as one.

**Cause.** The fix of [valid-misjudges-yaml](valid-misjudges-yaml.md) compared decoded keys, and the library decodes such an integer as a float.

**Fix.** Those are compared as they are spelled. A quoted `<<` is now an ordinary key.

**Cost.** None.

**Test.** `TestYAML` in `internal/gateway/syntax`.
