# valid-misjudges-yaml

Status: fixed.

**Found by** the independent test of everyday use, by a model.

**How it showed.** `%YAML 1.2` was refused. The keys `1` and `01`, `true` and `True`, and a key and its alias passed for different ones.

**Cause.** The library takes only the directive for 1.1. Keys were compared by their spelling.

**Fix.** The directive is changed for the check. A key is compared by its tag and decoded value, through an alias.

**The YAML test suite.** The check agrees with 388 of its 402 cases. One more has a repeated key, which is refused on purpose. The other 13 are the library's: it refuses four with unknown directives, one for YAML 1.3 and three with unusual anchors, and passes five with wrong indentation. The manual names those kinds.

**Cost.** Keys that are not strings are decoded.

**Test.** `TestYAML` in `internal/gateway/syntax`.
