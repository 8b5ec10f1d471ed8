# stamp-forms-starve

Status: fixed. No release had it.

**Found by** the second independent test of the mended merges, by a model.

**How it showed.** With a stamp such as "2027-01-10 13:07 (ann)", only the quickest of four agents ever got through. So it was for 20 of 41 forms that release 9 merged.

**Cause.** [The narrower stamp](stamp-swallows-next-value.md) knew too few forms. What it left of the line was frame, which every writer changed.

**Fix.** It knows more dates, times and names. One word after a time, in brackets or after a comma or a dash, is a name, unless it is in capitals or a known state. That punctuation is compared, so a word that is put after a bare time still stops everybody. Now 40 of the 41 merge.

**Cost.** A state that the list lacks, written where the name was, is taken for a name. A form that is not known still makes all writers conflict.

**Replaced.** A word with no "by" is compared again, and [turns](merge-guesses-from-names.md) end the starvation.

**Test.** `TestAStampEndsWithItsTimeAndWriter` in `internal/gateway/merge`, and `TestNoWriterStarvesOnADeclaredShardWhoseMergesAreRefused` in `internal/gateway/turns`.
