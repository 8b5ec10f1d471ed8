# old-names-like-tokens

Status: fixed.

**Found by** the independent test of the fixes to credentials, by a model.

**How it showed.** A session or a holder such as `org_ABCDEFGHIJKLMNOPQRSTUVWXYZ`, which the release had served, got 400. Its agent could not reach its reads, and its holder could get no new token.

**Cause.** The fix of [token-as-access-key-is-published](token-as-access-key-is-published.md) went by a token's form, which any ID in base32 after `org_` has too.

**Fix.** The form only says what to look up. A name is refused, or hidden from agents, if that part is in the table of tokens, or is the node's first admin token.
A shard's name is checked against the node's copy. For a session's name, and in an operator's request, the node first fetches the table, once for each such part. So there a token that is a moment old is caught. Logs and spans still hide whatever has the form.

**Cost.** A session with such a name pays a few hashes for each request, and one fetch of the table at each node. A revoked token, another cluster's, and a first admin token that only another node has are taken as names. A token that another node had just issued was too, in a shard's name: see [new-token-passes-as-name](new-token-passes-as-name.md).

**Test.** `TestANameThatOnlyLooksLikeATokenIsServed` in `internal/server/httpapi`.
