# large-session-forgets-what-was-named

Status: fixed.

**Found by** a model that read how a large session is stored, while it looked for a difference between replicas.

**How it showed.** Only in the test below. A replica that loaded a large session from its disk took the latest rejection to have named every shard. While a node was away, a stale retry could then pass on any of them.

**Cause.** The events of a large session are stored as they come, and a decision was stored without its outcome, which is kept under its key. Since [unrelated-rejection-forgives-plan](unrelated-rejection-forgives-plan.md) the session reads the names from there, and an outcome that it cannot read counts as naming all.

**Fix.** A decision is stored as it is.

**Cost.** Such a session is written whole a little sooner.

**Test.** `TestALargeSessionKeepsWhatItsRejectionNamed` in `internal/replica`.
