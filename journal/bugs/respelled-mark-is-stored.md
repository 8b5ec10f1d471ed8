# respelled-mark-is-stored

Status: fixed.

**Found by** the independent test of clients, by a model, on `1768d0bc`.

**How it showed.** Bob was shown a task with the mark of an offer to Ann, and his tool respelled the list: a table without padding, JSON's escapes, or YAML without quotes. He got 200, and the mark was stored. The task was never dealt again.

**Cause.** Marks were found by a pattern on the raw bytes. A PUT that the pattern missed counted as having none.

**Fix.** A check that does not go by the spelling follows. If an open entry has gone from the PUT, and a new entry has the mark's first word and that entry's tag, which the base has nowhere, the PUT gets 422. The message says what to write in its place.

**What lost.** A pattern for each spelling, since there is no end to those.

**Test.** `TestARespelledMarkIsNeverStored`.

**Cost.** A PUT that has that word is compared with its base, which was not timed. The first form went by the tag alone. It would have refused about one honest claim in 65,536 for each run of four digits in its agent's name. The second [had a like fault](new-hashes-pass-for-marks.md).
