# KB27

Status: narrowed, still open.

**Found by** reading the caveats in the docs, by a model. It has three parts.

## A revoked token worked for up to 5 s on other nodes: fixed

**Cause.** Each node goes by a copy of the table of tokens, and nothing told it of a revocation.

**Fix.** The revoking node asks every node to fetch the table, and answers once all have. If one does not reply, it waits out the 2.5 s after which that node no longer trusts its copy.
That was 5 s at first, which was [too long](revocation-takes-five-seconds.md). Changes do not rest on this wait, since [the leader checks their tokens](revoked-token-sets-observe.md).

**Cost.** A revocation takes up to 50 ms longer, and 2.5 s while any node is down.

**Test.** `TestARevocationReturnsOnlyWhenNoNodeHonoursTheToken` in `internal/server/httpapi`.

## A rejection's `diff` link repeats a token that was in the URL: open

The API says that the link may be added to the host, and an agent whose token is only in its base URL then has no other way to send it. Without the token that documented use would get 401.
An agent that sends its token in a header is never shown it. MCP's rejections have no link.

**Tried, and taken out.** With the token left out of the link, the agent in the test below got 401 when it followed the link as the API says.
The token goes back only to the client that has just sent it, so no right is gained, but a model may then see it.
A link with a signed capability of its own would mend that. It is a new kind of credential, with keys that all nodes must share, so no fix is left to try short of a new feature.

**Test.** `TestARejectionDoesNotShowTheToken` in `internal/server/httpapi`, which is expected to fail.

## A restore brings back tokens that were revoked after the backup: open

No fix is possible from the backup alone. "The token was revoked after the backup" and "it was not" give the same file, and in the second case the token must work, since a backup promises to keep the tokens.
The revocation is lost like any other commit after the backup's position. `restore` says to revoke such tokens again.

**Test.** `TestATokenThatWasRevokedAfterABackupStaysRevoked` in `internal/cli/transfer`, which is expected to fail.
