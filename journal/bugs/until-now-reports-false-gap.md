# until-now-reports-false-gap

Status: fixed. No release had it.

**Found by** the independent test of the fixes to stores and vouches, by a model.

**How it showed.** After a vouch, and before the next commit, `changes --until now` exited with 1 and `changes_gone`.

**Cause.** The fix of [changes-until-hides-gap](changes-until-hides-gap.md) also took a span that ends exactly at the record's start to lie before the record.

**Fix.** Only a span that ends earlier gets 410.

**Cost.** None.

**Test.** `TestAContinuousBackupRestoresAMoment` in `internal/cli/transfer` also asks for the commits up to the position that the 410 names.
