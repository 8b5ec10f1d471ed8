# join-revives-admin-token

Status: fixed, but open for a host that reaches no node which knows of the retirement.

**Found by** the independent test of the operator's tools, by a model.

**How it showed.** The first admin token was replaced in every node's file, as the page on access said. A host that joined later took the old token, and issued admin tokens with it.

**Cause.** The page left out a place. `cluster.secret` holds that token too, and `cluster join` copies it from there.

**Fix.** `readgate token retire FILE` stores the old token's hash in the table of tokens. A first fix only gave the missing step on the page, and nothing enforced that.

A node must admit its file's token with no table, or nobody could vouch for a cluster that has no quorum. So the token is admitted unless the last copy lists it as retired,
and is then checked like an issued one: against a fresh table before anything is shown, and by the leader before any change. That needs no list of the routes that work without a quorum.

**What lost.** A node cannot take a token that differs from its peers' for a retired one: each node may be given its own, and they differ during every replacement.
A token of its own for each new host would break every script that uses the first token at any node.

**A later fix.** Without a quorum such a host still took the token, also for a vouch for other nodes' disks. At version 8 a node that has no fresh table now asks every node that it hears from, before it serves any operator's route.
One answer that the token is retired is enough, and is remembered. That costs such a request a round trip, or half a second if a peer hangs. On real processes, with one of three members up, a new host gave the token 401 for its status and for a vouch.

**What is left.** A host that has heard from nobody shows its file's token its status, which has nothing of the cluster's, and takes no vouch, since it knows no voters. One that hears only from nodes which missed the retirement takes a vouch too. That needs `token retire`, and a `cluster.secret` that still has the old token. After a rotation such a host is admitted by nobody, and [the old token is always retired](rotate-rerun-keeps-old-token.md).
While the host reaches no peer that has a copy of the table, no fix is possible. Its files are the same whether or not the token was retired, and if it was not, the host must take the vouch that brings an emptied cluster back.

**Tests.** `TestAJoinFromAnOldSecretDoesNotReviveTheFirstAdminToken` in `cmd/readgate`, and `TestARetiredTokenDoesNothingOnANodeThatHasNoTable` in `internal/server/access`.
`TestANodeWithoutTheTableAsksItsPeersWhetherATokenHasEnded` in `internal/server/httpapi` has the later fix.
`TestANewHostThatHasNoQuorumRefusesARetiredToken` in `cmd/readgate` is marked as a known bug.
