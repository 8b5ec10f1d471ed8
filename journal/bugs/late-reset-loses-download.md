# late-reset-loses-download

Status: fixed.

**Found by** the independent test of the fix of [second-reset-ignored](second-reset-ignored.md), by a model.

**How it showed.** In scope `commit`, a late reset was ordered during the next agent's download, and an accept then ended that read. It was not recorded again when the download ended, and a stale commit was accepted, 3 times of 3.

**Cause.** As for [late-reset-loses-own-write](late-reset-loses-own-write.md): a late answer came back only if its read was from after the reset's position.

**Fix.** It comes back if it is from after the reset's earliest arrival. If it is from before the reset's position, it permits no write.

**Cost.** None beyond that bug's.

**Test.** `TestALateAnswerComesBackUnlessItWasSurelyAnEarlierMemorys` in `internal/core/session`, which failed before.
