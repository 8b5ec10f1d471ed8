# How does a node check an S3 signature, when it has only hashes of tokens?

An S3 client never sends its secret. It signs with a chain of HMACs whose first key is the secret, so whatever can check a signature can also make one.
The cluster kept only each token's SHA-256, in a table that is in every backup and in each node's `tokens.json`. Neither may become a credential.

| option | for | against |
|---|---|---|
| The secret is the token's hash. | Nothing new is stored. | Every backup has every secret. |
| The token travels in the request, as the session token. | Nothing is stored, and old tokens work. | It takes a third setting, which many tools lack. |
| Tokens are sealed in the table, under the first admin token. | They survive a restore. | `up` has no such token, a rotation must seal all again, and a retired token would open old backups. |
| Tokens are derived from one key and their IDs. | It takes no room. | A disk that was stolen once yields tokens for ever, unless that key gets a rotation of its own. |
| A second system shard, which no backup has. | Two settings do. Revoking a token mends its leak. | A restored token cannot sign. |

We built the last, and accept the second too, for tokens from before an upgrade or a restore. That took three lines.

**What the shard has.** Our first plan was the tokens themselves, less the admins'. But HMAC uses a key only through the states of two hashes after their first block, as RFC 2104 notes.
Those 64 bytes sign S3 requests and do not give the token back, so a disk yields no Bearer token, no reset and no admin route, and no kind of token needs an exception.
They are taken from Go's marshalled SHA-256, and a test compares the result with `crypto/hmac`. The shard is written in the table's own commit, under the table's condition. A snapshot skips it, and the continuous backup drops its writes. Since version 8 [its entries are sealed](bugs/disk-can-sign-s3-requests.md).

**Which token signed?** The access key names the session, so the node has to try them: the one that this key used last, the one that the last search found, and then all, newest first.
One try takes 0.37 µs, or 4.3 µs for a token's first of the day. By those figures a full table of 20,000 takes 7 ms, or 87 ms. One search runs at a time, so wrong signatures take one core at most.
An ID in the access key would avoid the search, but a launcher would have to compose it.

**No library.** AWS's and MinIO's only sign, from a secret and a `net/http` request. We have no secret, and need the signed text once for many tries. Both are the tests' clients instead, MinIO's for signed chunks.

**A wrong guess.** We meant to ignore signatures where no token is required. An agent with a token would then be `bob` by S3 and `planners/bob` by HTTP, with two read sets.
So such a node searches too, and fetches the table before it takes a new access key's secret for none. For a key that has already signed with none it goes by a copy of up to a second's age.
For the same reason the last 4,096 ended tokens stay in the shard: a revoked one must be refused, and not served in an empty session.

That was not enough: see [unchecked-s3-secret](bugs/unchecked-s3-secret.md) and [new-token-taken-for-none](bugs/new-token-taken-for-none.md).
