# revoked-token-sets-observe

Status: fixed.

**Found by** the independent test of the fixes to replicas and tokens, by a model.

**How it showed.** `cluster set --observe` waited in a node that was cut off. Its token was revoked meanwhile, and the change was applied when the link came back. With `--timeout 20s`, so were an agent's commit and a reset, and once in five runs a `put`.

**Cause.** Only the node checked the token. After its last check a change can still wait: for a leader, to be sent again, or in the network.

**Fix.** The leader has the last word. Every commit, reset and change of the map carries a claim: "this token was in force at position p, and expires at time t". A revocation's commit names its tokens, and the sequencer keeps those in a window.
It tests the claim in the same step in which it places the change. If the window has a later revocation, or begins after p, the node fetches the table, and then gives 401 or claims again.
The key is checked first, so a change whose first copy was applied is still told so. A change of the map has no key, and gets 503 in place of 401 if an earlier message may have been taken.

**What failed.** The first fix checked the token once more after the leader had answered a barrier. That left a cut just after the check, and it has been taken out.
Checking it in the `Err` of the change's context hung under the race detector. By the code, the gateway's client asks `Err` while it holds its lock, and a check that needs a new table goes through that same client.

**Not done.** A claim on the version of the whole table would be simpler, but every token that is issued or revoked would send back all commits in flight, and a launcher with a token for each task could starve them.

**Siblings.** Expiry had the same gap, and so had `cluster remove`, the end of a restore and the lifting of a quarantine. All are covered. A change of the tokens lands only on the table that it was checked against, which covers a revocation but [not an expiry](expired-token-issues-tokens.md).
Two things stay with the node's own check. `cluster vouch` is for a cluster without a leader. An MCP cancellation can only cause a rejection.

**Cost.** A commit with an issued token carries about 20 more bytes. A new leader knows of no revocation, so each node's first such commit after an election is sent back, and waits for a fetch of the table: two more rounds and up to 50 ms.
A token whose time has run out on the leader's clock changes nothing, even if the node's clock is behind.

**Tests.** `TestNoChangeThatIsOnItsWayOutlivesItsToken` holds each kind of change in the network while its token is revoked or expires. It, `TestAResetDoesNotOutliveItsToken` and `TestANewLeaderTellsARevokedTokenFromOneInForce`
are in `internal/server/httpapi`, and fail without the leader's check. `TestACommitIsPlacedOnlyWhileItsTokenLasts` is in `internal/core/sequencer`.
The finder's scripts, on real processes, had `cluster set`, `put`, an agent's commit and a reset all refused, once each.
