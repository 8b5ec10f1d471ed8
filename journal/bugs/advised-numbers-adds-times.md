# advised-numbers-adds-times

Status: fixed.

**Found by** the independent test of daily use, by a model.

**How it showed.** A budget had `updated_at` in seconds. `numbers:1%` was advised with no stamp, and merges then added the times up.

**Cause.** The first declaration that fitted was taken, and any integers fitted.

**Fix.** A number that rises rules that declaration out. The one with the stamp is replayed too, and is advised since it saves the losses.

**Siblings.** With the time as a string, `list` was advised, under which all spends conflict. A log of lines such as "ann takes T1" was advised no id. A declaration is now unsafe if it merges two new mentions of one id.

**Test.** `TestOnlyADeclarationThatSafelySavesTheLossesIsAdvised` in `internal/server/waste`.
