# KB27

Status: fixed.

**Found by** reading the caveats in the docs, by a model. It has three parts.

## A revoked token worked for up to 5 s on other nodes: fixed

**Cause.** Each node goes by a copy of the table of tokens, and nothing told it of a revocation.

**Fix.** The revoking node asks every node to fetch the table, and answers once all have. If one does not reply, it waits out the 2.5 s after which that node no longer trusts its copy.
That was 5 s at first, which was [too long](revocation-takes-five-seconds.md). Changes do not rest on this wait, since [the leader checks their tokens](revoked-token-sets-observe.md).

**Cost.** A revocation takes up to 50 ms longer, and 2.5 s while any node is down.

**Test.** `TestARevocationReturnsOnlyWhenNoNodeHonoursTheToken` in `internal/server/httpapi`.

## A rejection's `diff` link repeated a token that was in the URL: fixed

**Cause.** The link may be added to the host, so it had to carry a token that the agent has only in its base URL. A model could then see that token.

**Fix.** Such a rejection has no link. The agent fetches the shard, as the detail says. MCP's rejections still say how to ask for a diff.

**What lost.** With only the token left out of the link, an agent that followed it got 401. A link with a signed capability would need keys that all nodes share.

**Test.** `TestARejectionDoesNotShowTheToken` in `internal/server/httpapi`.

## A restore brought back tokens that were revoked after the backup: fixed

**Cause.** "The token was revoked after the backup" and "it was not" give the same file.

**Fix.** A restore loads every token as suspended, and `readgate token resume` puts them in force. We had thought that no fix was possible, because we assumed that a restored token must work at once.
But a restore already needs an operator, and already keeps agents from committing until that operator acts.

**Cost.** One more command after a restore.

**Test.** `TestATokenThatWasRevokedAfterABackupStaysRevoked` in `internal/cli/transfer`.
