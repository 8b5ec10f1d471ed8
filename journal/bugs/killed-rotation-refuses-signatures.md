# killed-rotation-refuses-signatures

Status: fixed.

**Found by** the independent test of the fixes to access and S3 tools, by a model.

**How it showed.** A single node was killed just after a rotation had replaced its `admin.token`. After its restart, right S3 signatures got 403 until the rotation was run again, in 6 of 6 tries.

**Cause.** Since [disk-can-sign-s3-requests](disk-can-sign-s3-requests.md), the roots are sealed under the first admin token. The new token was on the disk before the old one's key had been saved under it.

**Fix.** A rotation already writes the old token to `admin.token.replaced` before it writes the new one. A node now reads that file as it starts, and opens the roots and `tokens.json.keys` with any token in it. Those tokens allow nothing.

**What lost.** Saving the keys under both tokens beforehand was weighed. It would not help [a directory from before the rotation](vouch-after-rotation-ends-s3-tokens.md).

**Cost.** None is known, since nothing more is stored.

**Tests.** `TestSignaturesAreCheckedWithADirectoryFromAnEarlierAdminToken` in `cmd/readgate` failed before. `TestAnEarlierFirstTokenOpensThePeersKeysAndAllowsNothing` in `internal/server/access` has the file of keys.
