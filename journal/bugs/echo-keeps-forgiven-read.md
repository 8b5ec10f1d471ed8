# echo-keeps-forgiven-read

Status: fixed.

**Found by** the independent test of the fixes to retries and lost answers, by a model.

**How it showed.** With a node down, an agent that had refreshed a stale read polled an empty queue, and echoed each receipt. It got `stale_read` and `nothing_to_take` by turns, without end. No release had it.

**Cause.** After a rejection, a fetch or an accept ended the [forgiven read](../roll-call.md#widened), but an echo did not.

**Fix.** A decision that echoes the session's offer ends it too. The script now shows one rejection in eight polls.

**Cost.** None is known.

**Test.** `TestEchoEndsAForgivenReadThoughItsCommitIsNotAccepted` in `internal/node`.
