# new-token-passes-as-name

Status: open.

**Found by** the independent test of the fixes to parts and streams, by a model.

**How it shows.** A shard's name that has a token in it should get 400. For about a second after a token is issued, another node stores such a name, and listings then show the token to others. The request must be made with another token.
On three real processes, 19 of 20 new tokens were stored, for up to 1.04 s. It does not show in the second after a cluster's first token, when every node is told of each new one.

**Cause.** Since the fix of [old-names-like-tokens](old-names-like-tokens.md), `Caller.checkSecret` asks only the node's copy of the table, which is fetched once a second. Prefixes, a take's folders and a hand-off's source have the same check.

**What is left to try.** Call `Store.Settle` before that check, as is done for a session's name. A read must leave its batch before it waits for that. No fix has been attempted.
The earlier fix stays, since without it agents could never use a name that only had a token's form.

**What a user can do.** Revoke a token that shows in a name.

**Test.** `TestATokenThatAnotherNodeHasJustIssuedIsNoShardsName` in `internal/server/httpapi` showed it in 30 runs of 30. It is marked as showing by chance, since the node may just have fetched the table.
