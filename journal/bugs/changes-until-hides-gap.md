# changes-until-hides-gap

Status: fixed.

**Found by** the independent test of the operator's tools and stores, by a model.

**How it showed.** `changes --until POSITION`, with a position before the record's start and no `--since`, printed nothing and exited with 0. The same moment as a time got `changes_gone`.

**Cause.** A missing `since` became the record's start, and a span that ends before it begins was answered as empty.

**Fix.** That request gets 410 `changes_gone`, which names the record's start. A span that the caller has itself made empty is still empty.

**Cost.** None.

**Test.** `TestAContinuousBackupRestoresAMoment` in `internal/cli/transfer` asks a restored cluster for the commits up to a position of the old one.
