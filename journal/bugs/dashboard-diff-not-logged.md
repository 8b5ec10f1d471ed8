# dashboard-diff-not-logged

Status: fixed.

**Found by** the independent test of rights and tokens, by a model.

**How it showed.** An admin read a shard's text through `/dashboard/diff`, and no node logged it.

**Cause.** A GET was logged only if its handler said so.

**Fix.** The default is turned round: each request of an operator's route is logged, unless it shows health or its handler calls it routine.

**Siblings.**
- A continuous backup's segments were logged once a minute for all callers together. Beside a running follower, anybody's request went unlogged. Now each segment that has content is logged.
- The line came after the answer, so a node that died during an export had none. It now comes before the first byte.
- An admin token reads any shard by the agents' routes too. Those requests are logged, up to ten a second for each holder, and the rest are counted. Without that bound a fleet that runs on the admin token would write 68,000 lines a second.

**Cost.** A follower of a busy cluster makes a line a second, and so does a dashboard that has a shard or a session open.

**Test.** `TestWhateverShowsAnOperatorContentIsLogged` in `internal/server/dashboard`.
