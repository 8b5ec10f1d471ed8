# follow-misses-commits-at-start

Status: fixed.

**Found by** the independent test of backups and undo, by a model.

**How it showed.** `changes --follow` listed 18 of 30 commits, with no error, when its node was paused in the first second.

**Cause.** The first request had `since=now` and waited for a commit. Its repeat at the next node took `now` for a later moment.

**Fix.** The first request does not wait, so the start is a position before any wait begins. If that request itself fails, the present is the moment at which a node first answers, and nothing has been printed before it.

**Cost.** One more request.

**Test.** `TestFollowingFixesItsStartBeforeItWaits` in `cmd/readgate`.
