# vouch-after-rotation-ends-s3-tokens

Status: fixed.

**Found by** the independent test of the fixes to access and S3 tools, by a model.

**How it showed.** A data directory from before a rotation was put back and vouched for. Resumed tokens worked as Bearer tokens, but their right S3 signatures got 403 on every node, which named no cause.

**Cause.** The directory's roots were [sealed](disk-can-sign-s3-requests.md) under the old admin token, and the nodes read only the new one.

**Fix.** It is that of [killed-rotation-refuses-signatures](killed-rotation-refuses-signatures.md). One host that took part in the rotation is enough, since nodes tell each other their keys.
If no host has the old token, the directory is like a stolen copy, and must not open. The 403 then says so, and names `readgate token retire`, which opens it with that token.

**Siblings.** A node whose own first token was retired sealed all roots under that token when it issued another. So could a node with no first token. A key now goes with its token's hash, and a retired one is used only if the node knows no other.
A node that still runs with a retired token keeps its `tokens.json.keys` under that, so its own directory opens with it until the node is given the new one. Deleting that file was weighed, but it may be the last copy of a key.

**Cost.** Each key takes 32 more bytes, in a message and a file that only version 8 has.

**Tests.** `TestSignaturesAreCheckedWithADirectoryFromAnEarlierAdminToken` in `cmd/readgate`, and `TestRootsAreNotSealedUnderARetiredToken` in `internal/server/access`. Both failed before.
