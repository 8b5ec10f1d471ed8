# damaged-tokens-need-restore

Status: fixed, but open if every node's `tokens.json` is damaged or out of date too.

**Found by** a model, in the search for siblings of [damaged-marks-stop-all-followers](damaged-marks-stop-all-followers.md).

**How it shows.** The table of issued tokens is stored as a body once it is over 1 KiB. If every copy of that is damaged, no token can be issued. By the code, none can be checked or revoked either, and the shard of S3's signers has the same weakness.

**Cause.** Each change reads the table first. The log [advised `readgate rm`](log-advises-rm-of-tokens.md), but that refuses a system shard.

**Fix.** Every node has the table in `tokens.json`, and at version 8 the node that last wrote the signers has those in `tokens.json.signers`.
A node that cannot fetch either compares its copy with the size and checksum of the current version, which need no body. If they agree, it writes the copy again, on the condition of that version. So no ended token or epoch comes back, and a table from before a loss is written suspended.
A real node with one replica had both shards damaged. It served a signed request 8 s after its start, became ready and issued a token. Before the fix it answered 503 throughout the 23 s of the trial.

**What is left.** With no copy of the current version anywhere, two histories are the same to every node. In one the lost version retired an admin token or an epoch, and in the other it issued a token.
To go on from an older table, or from none, could then let in a retired token, or an agent whose tombstones have been dropped.

**Left to try.** Keep the retirements in a shard of their own, and let the admin token discard a table that no replica has.

**Cost.** Issuing a token writes one more file, in the background. A node that has a `tokens.json` fetches the table every second from its start, also under `--tokens auto`.

**Tests.** `TestTheOnlyReplicaOfTheTokensIsMendedFromANodesFiles` in `internal/node`, and `TestMendingBringsNoEndedTokenBack` in `internal/server/access`.
`TestTokensCanBeIssuedThoughEveryCopyOfTheirTableIsDamaged` in `internal/node` has no such file, and is marked as expected to fail.
