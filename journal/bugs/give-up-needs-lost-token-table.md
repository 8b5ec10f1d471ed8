# give-up-needs-lost-token-table

Status: fixed.

**Found by** the independent test of the core, by a model.

**How it showed.** The holders had lost their bundles, and a token had been issued in one. `cluster give-up-bundles` got 503 for ever, with the first admin token.

**Cause.** Like any change of the cluster it carried a claim of its token, which needs the table. The table's last version was in what no replica could reach.

**Fix.** The first admin token is taken on the node's word, as for a vouch. An issued admin token still needs the table.

**Cost.** A node that has missed the retirement of its first token lets that give up bundles. The leader does so only if no holder has them.

**Test.** `TestGivingUpBundlesNeedsNoTableOfTokens` in `internal/server/httpapi`.
