# advised-numbers-adds-times

Status: fixed.

**Found by** the independent test of daily use, by a model.

**How it showed.** A budget had `updated_at` in seconds. `numbers:1%` was advised with no stamp, and merges then added the times up.

**Cause.** The first declaration that fitted was taken, and any integers fitted.

**Fix.** A number that rises rules that declaration out. The one with the stamp is replayed too, and is advised since it saves the losses.

The merge is mended too, for an operator who declares this unadvised. An integer that reads as a Unix time from 2017 to 2049 is never near once it [has changed](falling-time-is-added.md), so the second writer is rejected unless the time is a stamp.

**Tried, or not built.** Going by the member's name would miss `t` and `when`.

**Cost.** A count that rises between 1.5 and 2.5 thousand million, or a thousand or a million times that, is [not merged](merge-guesses-from-names.md).

**Siblings.** With the time as a string, `list` was advised, under which all spends conflict. A log of lines such as "ann takes T1" was advised no id. A declaration is now unsafe if it merges two new mentions of one id.

**Test.** `TestOnlyADeclarationThatSafelySavesTheLossesIsAdvised` in `internal/server/waste`, and `TestASumIsNoTimeAndPassesNoLimit` in `internal/gateway/merge`.
