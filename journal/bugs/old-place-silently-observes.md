# old-place-silently-observes

Status: fixed.

**Found by** the independent test of the fixes to backups, by a model. The test below was written from its description, and the original case was not run again.

**How it showed.** A restore of a place of d6ae0848, to its latest moment, a base or the end of a segment, brought observe mode back without a word.

**Cause.** [The first fix](restore-brings-old-settings.md) believed such an object's settings at its last position. That release reads them a little before or after, and does not store a change that no commit follows.

**Fix.** Settings are believed only from a segment that dates them, or from a base inside one. Every other moment enforces, and says so. A restore that does bring observe mode back says that too, also from a file.

**Cost.** A cluster that did observe needs `cluster set` after such a restore. So does one that is restored to a base whose segment is damaged.

**Test.** `TestWhereTheBackupCannotSayTheRestoreEnforcesAndSaysSo` in `internal/cli/continuous` had wanted observe mode at those three moments. It now wants none, and failed before.
