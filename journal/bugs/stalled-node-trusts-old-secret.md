# stalled-node-trusts-old-secret

Status: fixed.

**Found by** the independent test of the fixes for hosts, by a model.

**How it showed.** As in [left-out-node-trusts-old-secret](left-out-node-trusts-old-secret.md), a node had its new certificate and missed the rotation's last step. But it was only stalled. It carried on in the cluster, and admitted the old secret.

**Cause.** A node learns of that step from a handshake. The step ended only the connections that had an old certificate, so this node's lived on, and it made no handshake.

**Fix.** A connection also ends if its handshake agreed on a generation that is no longer trusted. Its next one teaches the peer before it is used.

**Siblings.** A node that trusted the authorities of two rotations which were given up ignored a secret of the earlier one's generation. It now takes it.

**Cost.** None: in a rotation that does not fail, the last step ended nearly all connections already.

**Tests.** `TestANodeThatMissesTheEndOfARotationWhileConnectedLetsNoOldHostIn` in `cmd/readgate`. `TestCatchingUpLeavesOnlyTheSecretsAuthority` and `TestTheSecretInUseDoesNotUndoARotationThatHasBegun` in `internal/cli/credentials`.
