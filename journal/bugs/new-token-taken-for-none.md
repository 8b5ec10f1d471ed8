# new-token-taken-for-none

Status: fixed.

**Found by** the independent test of clients and connectors, by a model.

**How it showed.** An access key had signed with `none`. Within a second of a token's issue at another node, it read with that token. The read went to a session of no holder, and the stale write was accepted.

**Cause.** For a key that had signed with no token before, a node went by a copy of the table of up to a second's age.

**Fix.** That shortcut is left only while the cluster has [no table at all](unchecked-s3-secret.md). For the first second after a node has met one, an issue has all nodes fetch it, or waits until their copies are too old.

**A wrong turn.** A node whose server had not started answered that call with an error, so the issue waited out the second, and tests with tokens that last one second failed. Such a node has no copy, and now says so.

**Cost.** With a node down, a cluster's first token takes up to a second to issue.

**Test.** `TestAClustersFirstTokenIsNotTakenForNone` in `internal/server/httpapi`.
