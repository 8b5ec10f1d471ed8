# disk-can-sign-s3-requests

Status: open.

**Found by** reading the caveats in the docs, by a model.

**How it shows.** Whoever has a node's disk, or a snapshot of it, can sign S3 requests as any issued token, until that is revoked.

**Cause.** The signature is an HMAC, so whatever can check one can make one. Each node [stores that state](../s3-tokens.md) for every token.

**What was weighed.** None of these was built.

| option | why it does not help |
|---|---|
| Seal the state under the first admin token, or under the node's key. | `cluster init` puts `admin.token` and `node.pem` in the same home, so that disk has the key, and with it every right. `up` has neither. Each node may also have a first token of its own. |
| Keep the state only for tokens that are issued for S3. | Any token works as an S3 secret in the released version, and programs rely on that. Those that use S3 would be as exposed as now. |
| Keep it only in memory. | After a restart of all nodes no S3 token would work. |

**What is left to try.** A key that the operator keeps off the data volume, as a Kubernetes Secret or a systemd credential, with a rotation of its own. That is a new setting, and helps only where `node.pem` is kept apart too.

**Test.** `TestWhatANodeStoresCannotSign` in `internal/server/access` is marked as a known bug.
