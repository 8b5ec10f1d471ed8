# key-expired-session-commits-after-lift

Status: fixed.

**Found by** the independent test of these fixes, by a model.

**How it showed.** In a restored cluster's quarantine an earlier agent sent a commit again with a key from before the backup, and got 410 `key_expired`. After the lift its stale plan got 200.

**Cause.** The fix for [refused-session-commits-after-lift](refused-session-commits-after-lift.md) stored a session when its commit was judged. A commit whose key has been used is never judged.

**Fix.** The session is stored before that refusal too.

**Test.** `TestASessionThatTheQuarantineRefusedStaysRefused` in `internal/cli/transfer`.
