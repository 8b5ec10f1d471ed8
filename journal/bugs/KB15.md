# KB15

Status: narrowed, still open.

**Found by** the project's own docs, which stated it as a limit.

**How it showed.** A commit without a key can be applied just after its client has hung up.

**Cause.** The node looks at the client each time that it sends the commit to the leader. What has been sent cannot be called back.

**Fix.** None for that moment. Two cases in which the node missed a hang-up are closed: [the end of TLS](tls-close-is-no-hang-up.md), and [a FIN behind a delayed request](commit-delayed-in-network.md).

**What is left.** A client that hangs up just after the node's last look, and one that stays, are the same to the node at that look, and the second must be served.
Another round before the commit would only move the look. The window is one trip to the leader and one round of Raft.
With groups it also has a relay's sync, or the time in which the gateway [leaves a relay that has stalled](../groups.md). A client that sends a key can learn the outcome.

**Test.** `TestCommitWithoutAKeyIsNotAppliedAfterItsClientHasHungUp` in `internal/node` shows it.
