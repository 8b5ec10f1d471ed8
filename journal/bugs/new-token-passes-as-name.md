# new-token-passes-as-name

Status: fixed.

**Found by** the independent test of the fixes to parts and streams, by a model.

**How it showed.** A shard's name that has a token in it should get 400. For about a second after a token is issued, another node stored such a name, and listings then showed the token to others. The request must be made with another token.
On three real processes, 19 of 20 new tokens were stored, for up to 1.04 s. It does not show in the second after a cluster's first token, when every node is told of each new one.

**Cause.** Since the fix of [old-names-like-tokens](old-names-like-tokens.md), `Caller.checkSecret` asked only the node's copy of the table, which is fetched once a second. Prefixes, a take's folders and a hand-off's source have the same check.

**Fix.** Those names now get the check that an operator's names get. A node that meets a name of a token's form for the first time fetches the table before it answers. The request leaves its batch for that, and a commit keeps its time of arrival.

**A bug in the first fix.** Its independent test, by a model, found `lookalike-names-settle-singly`: each name cost a fetch of 50 ms, so a commit of 200 got 503. One fetch now serves all names of a request.

**Cost.** One fetch of the table for a request that brings its node a new name of that form. Other names pay nothing more.

**Test.** `TestATokenThatAnotherNodeHasJustIssuedIsNoShardsName` in `internal/server/httpapi`.
