# dashboard-without-leader

Status: fixed.

**Found by** an independent test in a real browser, by a model.

**How it showed.** With no leader, a look-up waited 5 s and said that this node does not answer and that any other serves the page, on the only node that did.

**Cause.** The node waits 25 s for a leader, the page waits 5, and the page blamed the node for every timeout.

**Fix.** A look-up that needs the leader asks for an overview too. If that has no leader, the page says so at once. If it comes and the look-up does not, the page blames the cluster and not the node.

**Cost.** Each such look-up costs one more survey.

**Tests.** `TestALookupSaysThatThereIsNoLeader` in `internal/server/dashboard`, in Chromium.
