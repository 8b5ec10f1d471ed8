# dashboard-wrong-figures

Status: fixed.

**Found by** an independent test in a real browser, by a model.

**How it showed.** Five statements were false:

1. Seven failures over three nodes showed as three in a row.
2. A shard's page listed the rejections of any name that contains its own, which could push its own out.
3. In quarantine, a session that never existed was called pruned.
4. `(put)` linked to a session.
5. A silent node's share was erased from the last seconds that it had served.

**Cause.** A node reported a session's failures only once it had seen enough of them itself. The shard's page used the search for text. The page ignored `quarantine`, and linked every writer. Newer figures for a second replaced older ones, though they came from fewer nodes.

**Fix.** Once any node lists a session, the survey asks the others for their failures since its last accept. The shard's page has a filter of its own. The page says what quarantine leaves unknown, and does not link a command. Each second says how many nodes' shares it has, and is replaced only by one with as many.

**Siblings.** `why` had the same low count, and takes it from the same survey.

**Cost.** While a session keeps failing, each survey makes a second request of each node.

**Tests.** `TestFailuresInARowAreCountedOverAllNodes`, `TestLookupsShowOnlyWhatBelongsToTheirSubject`, `TestQuarantineIsNotTakenForPruning` and `TestPlotsKeepASilentNodesPastAndFillItsGap` in `internal/server/dashboard`, in Chromium.
