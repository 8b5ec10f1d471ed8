# empty-session-differs-after-loss

Status: fixed.

**Found by** the simulation: seed 1659 at `2b98b97`. Seed 2055 ends with the same message, and has not been traced.

**How it showed.** A session had one rejected commit and no read. After two vouches that may lose entries, one replica called it usable and another pruned.

**Cause.** `replica.applyCutoff` prunes every session that was active before the loss, and `findSession` calls it before it asks whether the record is empty and can be forgotten.
Each replica deletes such records at its own pace. One that had deleted this record sees a new session, and one that still had it sees a pruned one.

**Fix.** A replica keeps each loss with the cutoff that held before it, and spares an empty record that could be forgotten under that one.
Our first idea kept only the latest loss. Then a second loss would spare, on a slow replica, a record that the first had pruned on a quick one. So the first loss after the session's last event decides.

**Test.** `TestReplicasAgreeOnEmptySessionsAfterLosses` in `internal/replica`. The fix draws other runs from those seeds, so their passing shows nothing.
