# disk-can-sign-s3-requests

Status: fixed.

**Found by** reading the caveats in the docs, by a model.

**How it showed.** Whoever had a node's data directory, or a snapshot of it, could sign S3 requests as any issued token, until that was revoked.

**Cause.** The signature is an HMAC, so whatever can check one can make one. Each node [stored that state](../s3-tokens.md), the root, in the clear for every token.

**Fix.** At version 8 each root is sealed with AES-GCM, under a key that is derived from the first admin token. That token is outside the data directory, every host gets it from the secret, and its bearer has every right anyway. So there is no new secret to keep.

| case | what happens |
|---|---|
| Nodes have different first tokens, as during a rotation. | They tell each other their keys outside the log. Each keeps the others' in `tokens.json.keys`, sealed under its own. |
| A first token is retired, as at the end of a rotation. | The same commit seals all roots anew. The request has the old token, so this works even if no node has its key now. |
| A node has no key for a root. | It asks the members, and answers 503 while one is silent. Its own writes keep that root as it is. |
| The cluster speaks version 7. | Nothing is sealed or sent. The first token that is issued or retired after `finalize` seals all roots. |
| A backup is restored. | As before, it has no roots. |

**What lost.** A random key in a file of its own was weighed. It would have to be on a majority of hosts before its first use, in a folder that may be read-only, and would need a rotation of its own.

**Limits.** A copy that also has `admin.token` or `node.pem` has the node's own credentials, as [a pod's volume does](pods-hold-the-secret.md). Roots that version 7 wrote stay on the disks with the shard's old versions.
If no node has a first admin token, as with a plain `up`, there is nothing to seal under.

**Cost.** A single node whose first token is replaced by hand refuses S3 signatures until `token retire` has been run. If the old token is lost, S3 needs new tokens, as after a restore. A disk lets guesses at a weak first token be tested.

**Tests.** `TestWhatANodeStoresCannotSign` in `internal/server/access` failed before. The other tests in its file have the table's cases.
Three real nodes went from version 7 through a rollback, `finalize`, a rotation under S3 requests, a restart of all, a replacement by hand and a join. No right signature was refused.
