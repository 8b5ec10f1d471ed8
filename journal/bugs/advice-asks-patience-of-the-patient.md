# advice-asks-patience-of-the-patient

Status: fixed.

**Found by** the independent test of the dashboard, by a model.

**How it showed.** At `--patience 60s` the page said that losers "could not be held until their turn", and advised more patience. No hold had come near a minute.

**Cause.** Every second loss in a row counted as one that a longer hold would have saved.

**Fix.** For a client with a declared patience, it counts only if nearly that long has passed since the first.

**Test.** `TestWhichLosersCouldNotWaitForTheirTurn` in `internal/server/monitor`.
