# join-revives-admin-token

Status: narrowed, still open.

**Found by** the independent test of the operator's tools, by a model.

**How it showed.** The first admin token was replaced in every node's file, as the page on access said. A host that joined later took the old token, and issued admin tokens with it.

**Cause.** The page left out a place. `cluster.secret` holds that token too, and `cluster join` copies it from there.

**Fix.** The page was what was wrong, and now gives all the steps. No code changed, so the tester's script, which follows the old page, still shows the old token.

**Not built.** `join` runs with no cluster to ask. A node cannot take a token that differs from its peers' for a retired one either: each node may be given its own, and they differ during every replacement.
A token of its own for each new host would break every script that uses the first token at any node.

**What is left.** Nothing enforces the steps. A `join` from a copy of the secret that was not edited still gives its node the old token, with no warning, also on a host that had the new one.
To refuse it, the cluster would have to store the hashes of retired first tokens, which takes a command to retire one and a new kind of record.

**Cost.** None.

**Tests.** `TestAJoinFromAnOldSecretDoesNotReviveTheFirstAdminToken` in `cmd/readgate` is expected to fail. `TestAHostJoinsWithTheAdminTokenThatWasWrittenIntoTheSecret` in `internal/cli/enroll` follows the new step. It passes without any change to the code.
