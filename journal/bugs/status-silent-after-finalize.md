# status-silent-after-finalize

Status: fixed.

**Found by** the independent test of [redaction](../redaction.md), by a model.

**How it showed.** For a second after `finalize` the status named no node, though all had yet to redact for an earlier purge: 2 times of 2.

**Cause.** [status-silent-after-purge](status-silent-after-purge.md) again: only the wiper's loop looked for a replica that has not been redacted.

**Fix.** The status looks itself. That also covers a copy from such a replica.

**Test.** `TestTheEndOfAnUpgradeRedactsForEarlierPurges` in `internal/node`, which had waited two seconds, and now looks at once.
