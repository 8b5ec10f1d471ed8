# mounted-host-fakes-revocation

Status: fixed.

**Found by** the independent test of the operator's tools, by a model.

**How it showed.** The nodes had `--mount wiki.internal=wiki/` and `--session-from address`, and the operator gave that host in `--url`. `token revoke` said "Revoked", and the token still wrote.
`token issue` printed an empty secret, and wrote its request into a shard.

**Cause.** All of the operators' paths yielded to a mount that names a host. So the revocation deleted the absent shard `wiki/v1/admin/tokens/ID`, and the command took that success for its own.

**Fix.** `/v1/admin` and `/v1/cluster` yield to no mount, and a mount beneath them is refused.

**What lost.** The command could mark its requests with a header. A script that calls the same routes with curl would still have been misled.

**Siblings.** The paths that still yield, such as `/metrics`, change nothing. An earlier service may well have had them.

**Cost.** A mount of a whole host no longer serves shards under those two paths. They are still there under `/v1/shards/`.

**Test.** `TestNoMountTakesTheCommandsRoutes` in `internal/server/httpapi`, which failed before.
