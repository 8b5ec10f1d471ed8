# revoked-token-watches-outage

Status: bounded, and open for the first two hours.

**Found by** reading the caveats in the docs, by a model.

**How it showed.** A node without a quorum showed its metrics, status and overview to a token that had been revoked since, for as long as it stayed cut off, and after restarts.

**Cause.** So that an outage can be watched, those three go by the node's last copy of the table, which could have any age.

**Fix.** The copy serves for two hours. After a restart [its files say](copied-directory-revokes-token.md) how old it is. The first admin token works however long the outage is.

**A later fix.** At version 8 the node [asks the nodes that it reaches](join-revives-admin-token.md), and refuses a token that is missing from a later copy than its own.

**What is left.** Within those hours two histories are the same to the node. In one it is cut off, and the others have revoked the token. In the other the whole cluster is down, and the token is that of the monitoring, which must be served.
A revocation could wait out the bound, as it does for other requests, but would then take hours whenever a node is down.

**Attempt.** A build that trusted its copy for only 2.5 s was run on three real nodes. Four seconds after two were killed, the third answered a `--metrics` token that was in force with 503, and only the first admin token with 200.
So monitoring would go blind in every outage, or hold the token that has every right. That is worse than the bug, and it was not kept.

**Cost.** After two hours without a quorum, issued tokens get 503 for metrics too.

**Tests.** `TestANodeThatIsCutOffEndsItsTrustInARevokedToken` in `internal/server/access`. `TestARevokedTokenCannotWatchANodeThatIsCutOff` there is marked as a known bug.
`TestANodeWithoutTheTableAsksItsPeersWhetherATokenHasEnded` in `internal/server/httpapi` has the later fix.
