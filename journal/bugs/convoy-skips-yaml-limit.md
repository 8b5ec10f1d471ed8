# convoy-skips-yaml-limit

Status: fixed.

**Found by** the independent reading of the code, by a model.

**How it showed.** An append took a busy YAML shard past 256 KiB. Every later append then got 413.

**Cause.** A convoy checked a composed text's format, and not the limit on its size. A write rode by the size of its base alone.

**Fix.** Makers, convoys and restores call `CheckComposed`. A write rides only if its base and its own bytes together are quick to check.

**Test.** `TestABusyYAMLShardKeepsItsLimit` in `internal/node`.
