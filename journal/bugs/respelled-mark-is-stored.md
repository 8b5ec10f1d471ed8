# respelled-mark-is-stored

Status: fixed.

**Found by** the independent test of clients, by a model, on `1768d0bc`.

**How it showed.** Bob was shown a task with the mark of an offer to Ann, and his tool respelled the list: a table without padding, JSON's escapes, or YAML without quotes. He got 200, and the mark was stored. The task was never dealt again.

**Cause.** Marks were found by a pattern on the raw bytes. A PUT that the pattern missed counted as having none.

**Fix.** A check that does not go by the spelling follows. If an open entry has gone from the PUT, and a new entry has its tag, which the base has nowhere, the PUT gets 422. The message says what to write in its place.

**What lost.** A pattern for each spelling, since there is no end to those.

**Test.** `TestARespelledMarkIsNeverStored`.

**Cost.** Every PUT of a dealt list is now compared with its base, which was not timed. An honest claim is refused if four of its new characters happen to be its entry's tag: about once in 65,536 for each run of four hex digits that it adds.
