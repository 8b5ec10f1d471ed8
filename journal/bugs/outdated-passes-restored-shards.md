# After a restore, `outdated` calls every shard up to date

Status: fixed.

**How it showed.** It printed "Outdated: 0 of 51 shards" and no more, though a backup has no commit's inputs.

**Cause.** A restore's writes passed for an operator's, which rest on nothing.

**Fix.** Such shards are counted as not known.

**Test.** `TestAContinuousBackupRestoresAMoment` in `internal/cli/transfer`.
