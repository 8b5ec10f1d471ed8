# stamp-swallows-next-value

Status: fixed.

**Found by** the independent test of the mended merges, by a model.

**How it showed.** A board had "Last updated: 09:00 by cat, $5000 left". Ann made that $1000, and Bob's merge put the $5000 back.

**Cause.** [The first fix](advised-stamp-hides-tasks.md) let a stamp go on with any word that had a digit, any word in brackets, and any capitals that looked like a time zone.

**Fix.** A stamp is dates and times in their usual forms, and one name after "by". A lone count or word is a stamp only if its label begins the line, and no word follows it.

**Cost.** At first it knew [too few forms](stamp-forms-starve.md).

**Test.** `TestAStampEndsWithItsTimeAndWriter` in `internal/gateway/merge`.
