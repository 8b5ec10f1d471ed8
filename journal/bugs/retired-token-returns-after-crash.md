# retired-token-returns-after-crash

Status: fixed.

**Found by** the independent test of clients and connectors, by a model.

**How it showed.** A node that still had the old admin token in its file confirmed the retirement, and was killed within a second. Started without a quorum, it took that token for its status, profiles and a vouch.

**Cause.** It confirmed from memory, and wrote `tokens.json` only once a second, in place and with no sync. It also read that file on a goroutine of its own, which a first request could overtake.

**Fix.** The file is replaced atomically, and synced, before a node confirms. It is read before the server starts.
A node that was away for the retirement takes the token until it reaches a node that knows of it, like [a new host](join-revives-admin-token.md).

**Cost.** A revocation waits for one sync on each node. If that fails it takes 2.5 s, as with a silent node.

**Test.** `TestARetirementThatWasAnsweredOutlivesACrash` in `internal/server/httpapi`.
