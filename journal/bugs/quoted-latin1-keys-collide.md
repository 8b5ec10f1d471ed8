# quoted-latin1-keys-collide

Status: fixed.

**Found by** the independent test of the connectors, by a model.

**How it showed.** Python sent the quoted keys `"prüfung-ä"` and `"prüfung-ö"` in Latin-1. The second commit got 200 as a replay, and was not applied.

**Cause.** `strconv.Unquote` turns each byte that is not UTF-8 into U+FFFD.

**Fix.** Only RFC 8941's two escapes are undone. A value with any other is a bare key, quotes and all.

**Siblings.** Go's other escapes made `"a\x41"` the same key as `"aA"`; that went with it. MCP's keys are JSON, which is refused unless it is valid Unicode. No other header is unquoted in that way.

**Cost.** A key of those two kinds is another key after the upgrade, so a commit with one must not be retried across it.

**Test.** `TestAQuotedKeyIsItsBareKeyAndNoOther` in `internal/server/httpapi`.
