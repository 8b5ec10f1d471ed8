# refreshed-jwt-changes-holder

Status: fixed. It was never released.

**Found by** a model that looked into a warning in the manual, which had no test.

**How it showed.** Two holders were trusted for two groups of one issuer. An agent read a shard, which then changed. Its next JWT had the other group, and its stale plan got 200.

**Cause.** A session belongs to a holder, and any claim could choose the holder. The new JWT led to the other holder's session of that name, which had no reads.

**Fix.** Only the audience and the claims that name the client, `sub`, `azp` and `client_id`, may tell two holders apart. `token trust` refuses a trust that one client could share with another holder's.
A JWT whose list of audiences fits two holders gets 401, whatever its other claims are. Groups and roles still choose among one holder's rights, so the agent keeps its session.

The audience later [ceased to count](jwt-audience-follows-role.md).

**What lost.** Remembering each subject's holder would store something for each identity, and an operator would have to release whoever changes teams.
Looking at the other holders' sessions of the same name would cost each commit a view, and would reject two teams that both have a `task-17`.

**Cost.** Teams that differ only by group need an audience each, or share a holder. An operator can still move running agents, by revoking one holder's trust and then giving it to another.

**Tests.** `TestAChangeOfGroupPartsNoAgentFromItsReads` in `cmd/readgate`.
