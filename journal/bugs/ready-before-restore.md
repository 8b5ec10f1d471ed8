# ready-before-restore

Status: fixed.

**Found by** the design review, by a model, on the real program.

**How it showed.** A cluster that was founded for a restore gave agents 503, while `/readyz` and `/routez` gave 200 and the dashboard said `Healthy`. The dashboard said the same of a node that was 300,000 positions behind.

**Cause.** Readiness asked for a leader and a barrier, which such a cluster has. The dashboard looked only at missing bodies and at requests that had already failed.

**Fix.** Both are now among a node's reasons, `awaits_restore` and `catching_up`; see [healthy-while-node-is-empty](healthy-while-node-is-empty.md).
The 503 of `/readyz` lists the reasons. `up` reads them, and reports ready if all that is left takes an operator, since the restore can only follow.

**Siblings.** A cluster in quarantine serves, so it stays ready, but the dashboard no longer calls it `Healthy`.

**Cost.** A script that waited for `/readyz` before it ran `restore` has to wait for that reason instead. The restore goes to a node's own URL, since a load balancer has none to send it to.

**Tests.** `TestAClusterThatAwaitsItsRestoreIsNotReady` in `internal/node`. `TestAClusterThatRefusesAgentsSinceARestoreIsNotHealthy` and `TestANodeThatIsFarBehindIsNotHealthy` in `internal/server/monitor`.
