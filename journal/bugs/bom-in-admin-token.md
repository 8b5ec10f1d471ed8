# bom-in-admin-token

Status: fixed.

**Found by** the independent test of reported faults, by a model.

**How it showed.** With a byte-order mark in `admin.token`, the node started without a word and took the real token for unknown.

**Cause.** Only white space was trimmed, and nothing was checked.

**Fix.** Package `textfile` drops the mark, and converts UTF-16 that has one. A token's file that is empty, has several lines or is not text is refused by name.

**Siblings.** The same reader serves for `node.pem`, `cluster.secret`, the seeds, certificates, keys and authorities. The commands drop a mark before the token that they send.

**Cost.** A node with an empty token's file used to start with no admin token, and now does not start.

**Tests.** `TestFilesOfSecretsMayBeginWithAByteOrderMark` in `cmd/readgate`.
